# One failure during a script's last lines halted the job

## How it showed

The documents already admitted it, and an independent check of the promises reproduced it.
A machine was lost after `./model; mkdir -p results`, and the job halted with all its work done. Lines that had changed nothing yet did run again, but halted at
their first change. Lines that had only asked a server for something, as `sbatch` does, asked again.

## Cause

Lines that run again find what they did the first time, and may skip the rest. So any change counted against them.

## Fix

Lines that have changed nothing run again as if for the first time. A connection to a server, a FIFO or a signal now counts as a change, and so does a watcher's having been
told that the script's process has gone.

A new directory is noted in the job directory. After a failure it stays, and is hidden from the script until that makes it again. If it does not, the job halts at the end.
This holds only if the lines had looked at none of the user's files before, since another script may take the directory for leave to overwrite what they had read.
A `mkdir` that fails is a look too, but `mkdir -p` makes many. So the job halts if the lines are about to make any other directory while one is still hidden.

**Taking every change back was tried, and undone.** The lines kept the records that a resume uses, and a successor rolled those back if logs showed that no other process of the job
had used those files. An independent review broke that in four ways, each with exit code 0, by a process outside the job:

| The lines | The other process | The outcome |
|---|---|---|
| `cat out >>all.csv` | appends its own line | that line was taken out |
| count up a file under a `mkdir` lock | does the same | its count was lost |
| `cp out spool/` | takes the file away | it was delivered twice |
| write a result, and `touch DONE` | sees `DONE`, and reads the result | it got half |

Comparing the files could show the first three. Nothing shows the last, since a reader leaves no trace.

**Still open.** A failure halts the job once the lines have changed a file.

## Cost

Two synced appends for each new directory. That was not measured. Lines that have opened a FIFO or sent a signal used to run again until their first change, and now halt the job.

## Test

All of `last_lines`, and `scripts::lines_after_the_program_that_have_made_a_directory_do_not_skip_their_work`, which used to expect the halt.
`what_another_job_has_added_to_their_file_is_not_lost` fails if changes are taken back. `they_take_effect_once_if_they_have_changed_a_file` is expected to fail.
A second review got a wrong file with exit code 0 from a script that had lost an election by `mkdir` and won it the second time, and from one that had read through `exec {fd}<file`.
Their tests are `nor_do_lines_win_an_election_by_mkdir_that_they_had_lost` and the one before it.
A third got code 0 from lines that had asked only for the size of such a file, by `wc -c <&3` or through `/dev/fd`. Those are looks too (`nor_do_they_ask_again_for_the_size_of_such_a_file`).
