# A script that ran again did something else

## How it showed

An independent review of commit 7481b8d found it, though a part of it was already known.
A rank failed before its first checkpoint, and the job exited with 0 and wrong files. The script skipped a file that it had half made, or took the
next free `run.N`. `./model > out` did not empty `out`. A Python driver lost all that it wrote to its log. A program that loads MPI with `dlopen` read
again an input that it had changed since.

## Cause

A script that ran again was kept from changing files, but not from seeing its own changes. Any receipt made it count as having emptied every file
already. A driver was replayed as the rank until its child took over, and nothing then replaced its placeholders. A program that became the rank only
in `MPI_Init` took no checkpoint there.

## Fix

Until the first checkpoint, a script writes down each name that it changes (`interpose/src/script/history.rs`). In a later incarnation, a name that it
made is hidden from looks and listings until it makes that again. A look at any other halts the job unless it has been changed as often as the first
time, and so does reaching `MPI_Init` before that. A `mkdir` or a symbolic link gets its first result again, and
`O_TRUNC` is dropped only if the log shows that it was done. A process that starts another before `MPI_Init` while it has a placeholder halts the job.
A program that becomes the rank late counts as a script.

Halting for every script that had changed a file would be simpler. But a wrapper that makes a directory and redirects its output would then no longer
survive a failure as the job starts.

## Cost

Up to three appends in the job directory for each name that a script changes before the first checkpoint, synced in a job of several computers. It was
not measured. More scripts halt after a failure in that time, such as one that calls `mktemp -d`. A machine with only a copy of the job
directory does not have the log, and changes by a Python that was the rank for a while are not in it.

## Test

In `scripts`: the tests that begin with `a_script_that_runs_again_`, `a_driver_that_is_replayed_does_not_go_on_with_a_placeholder_for_its_log`
and `a_program_that_loads_mpi_late_keeps_what_it_had_read_before`.

An independent review ran some twenty common wrappers again. `[ -d out ] || mkdir out` and `cp *.nml run/` had begun to halt, and
`touch grid; [ -s grid ] || ...` still took a half-made file for a whole one. Hiding names and counting changes mended those.

A second review ran 34 more. An `ln -s` with another target than the first time was told that it had succeeded, and the program got the old link. That now
halts the job. Three cases [were mended later](script-sees-its-own-writes.md): a look at a file that the script has opened and has yet to write, a machine with a copy of the job
directory, and a hard link.
