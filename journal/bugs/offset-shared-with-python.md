# A script that ran again wrote over what Python had printed

## How it showed

An independent tester of scripts killed a rank before its first checkpoint. Each of these gave another result, and the job exited with 0.

- With `exec >log; python3 -c 'print(2)'; ./model`, the program's output took the place of Python's line.
- With `{ python3 first_line.py; read it; } <input`, the shell read the line that Python had read.
- A Python driver that had failed while it waited for a command wrote over that command's lines.

## Cause

Until another process calls `MPI_Init`, a Python is recorded as the rank is. Replay drops its reads and writes, and keeps the offset only in its table. But the script shares the kernel's offset, and runs again for real.
So the script never learnt how far Python had got. And as replay ended, Python put its own offset in the place of its command's.

## Fix

Before `MPI_Init`, replay moves the kernel's offset with its own. When replay ends there, an offset that is further on stays, and becomes a receipt as it would have without a failure.
Such writes also lengthen the [hollow file](status-of-an-unfinished-log.md), so a script that has asked about its log no longer halts for what Python, or the program before `MPI_Init`, has printed to it.

## Cost

Before `MPI_Init`, each replayed read or write makes an `lseek`, and a write may make one in the job directory. This was not measured.

## Test

`scripts::a_script_that_runs_again_does_not_write_over_what_python_has_printed`, the two tests after it, and `the_length_of_a_log_counts_what_python_has_printed_to_it` failed without the fix.
In `a_length_that_lacks_what_python_had_written_halts_the_job`, Python now opens the file itself. Through the script's descriptor the length is right, which the last of those tests requires.

## An independent test

An independent tester ran over 50 wrappers at 451a1db8, with and without a kill before the first checkpoint, and most of them also before the fix. They shared logs and inputs with Python, rewound them, truncated them, and ran Perl, awk, Fortran and C++.
None had begun to halt where it was right before, and eleven that had halted or been wrong were right. Three bugs showed, all with a Python that runs beside something else. They [have been fixed](two-pythons-at-once.md).

- **This fix caused one.** A shell read a line from a descriptor, and then let a Python in the background read the next. Replay skips Python's waiting, and so moved the offset before the shell had read. The shell got the third line for the first, and the job exited with 0.
  With writes in place of reads, such a script lost a line before the fix, and now halts.
- A Python that starts while another is the rank is part of the script, and nothing records that. In replay the other may have ended, so it becomes the rank, and writes again unwatched. The job exited with 0 and a line twice. Before the fix it lost a line.
- With no failure, `python3 a.py | python3 b.py; ./model` halted six of ten jobs of four ranks, as it did before the fix. It seems that both find the rank's place vacant, take it, and spoil the outbox.

The changed test is as strict as before. Its script is told the wrong length of 4, as the old one was before the fix, and the job halts whether the script goes on or quits.
The old script no longer gets a wrong length. It still halts, needlessly, at the `stat`, because Python's line is the last in the file.
