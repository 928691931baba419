# A script that ran again saw its later lines through a descriptor, and its files in another order

## How it showed

An independent tester compared short scripts with and without a failure before the first checkpoint. These gave other values, and the job exited with 0.

- After `exec 3>log`, each of `[ -s /dev/fd/3 ]`, `stat - <&3` and `wc -c </dev/fd/3` showed what the first run had written later.
- After `echo 1 >a; mkdir b`, the test `[ b -nt a ]` was false. So it was with an empty file in place of the directory.

## Cause

[Looks at such a file](status-of-an-unfinished-log.md) were followed only by its own name. And a file that is written again gets a new time, while a directory, a link or an empty file kept that of the first run.

## Fix

A look through a name in `/dev` or `/proc` is judged by the file that it leads to, and `fstat` shows the hollow file. Nearly every program asks that of its output, so only `stat` and `wc` of their input oblige the script to finish the file.
A directory or a symbolic link that is made again is touched, and so is any directory in which a name is made again.
An empty file shows the time of a hollow file. It is given that time in `MPI_Init`.

An empty file that the rank had locked was left out at first, since a successor takes a new time of a locked file for a stranger's change. Now the old and the new version are written down in the job directory,
and a successor accepts only a version to which those entries lead from the one that it had seen. So a stranger's change is still noticed.

## What a second tester found

An independent tester compared some fifty scripts with and without a failure, among them `cp -a`, `touch -d`, `gzip`, `flock`, Perl and Python.

| What went wrong | Fix |
|---|---|
| `wc` and `stat` ask about their output too. The first fix then halted the job if that had over 1 MiB, or if the program printed to it before `MPI_Init` | Only their input counts |
| A seek to the end of an unfinished file showed the first run's length | It halts the job, as a read does. Through a descriptor for appending, where `fopen` always seeks, it shows the hollow file's length, as `stat` does, and halts the job if there is none. `tee` and `awk` ignore the answer, and are left alone |
| A file that `: >>stamp` had made, and an old directory with a new name in it, kept the first run's time | They get new times too |

A third tester found that such a seek still showed the first length through another hard link of the file. A file that has been written is now known by any of its names, at the cost of one look for each written name. `nor_by_another_name_of_the_file` failed without that.

The second tester also found that [Python's lines were written over](offset-shared-with-python.md).
A script that asks `[ -p /dev/stdout ]` still halts if that is an unfinished file of over 1 MiB, as it does for `[ -f log ]`. Nothing shows that it ignores the length.

## Cost

Only a script that runs again pays. It reads its history at each `fstat` of a file, and has a hollow file for each empty one too. This was not measured.
A command that only opens an unfinished file for appending now halts the job wherever `stat` would, as when that has over 1 MiB.

## Test

`scripts::so_it_is_if_it_asks_through_a_descriptor` and the three tests after it failed without the fix. So did `so_does_an_empty_file_that_the_rank_has_locked`. The two tests after that one kill the rank a second time, without and with a stranger's change.
`wc_and_stat_may_print_to_a_long_log_again`, `a_script_does_not_seek_to_the_end_of_its_later_lines` and the test after it failed without the later fixes.
So did `such_a_seek_halts_the_job_if_the_length_is_not_followed`. `a_script_that_asks_whether_a_long_log_is_a_pipe_runs_again` and `so_does_one_that_only_opens_such_a_log_for_appending` are expected to fail.

An independent tester read the change for locked files and its tests, and found no fault, but ran no case of their own against it.
