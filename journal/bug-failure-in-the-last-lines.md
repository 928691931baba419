# One failure during a script's last lines halted the job

## How it showed

A machine was lost after `./model; mkdir -p results`, and the job halted with all its work done. Lines that had changed nothing yet did run again, but halted at
their first change. Lines that had only asked a server for something, as `sbatch` does, asked again.

## Cause

Lines that run again find what they did the first time, and may skip the rest. Nothing could take that back.

## Fix

The lines keep the records that a resume uses, on a shelf of their own. A successor rolls those back, and runs the lines as if for the first time.

The claims cannot prove that this is safe, since they say nothing of reads: another script may have seen `final`, and be about to copy it. So after `MPI_Finalize`
every rank, child and script writes down each path before it uses it. The successor reads those logs before and after the roll-back, and halts if one meets a changed path,
or is missing or incomplete. A watcher that has been told that the script's process has gone halts it too.

A directory that others have used cannot be removed. If it came before any other change it says nothing of those, so it stays, and is hidden from the script until that
makes it again. If it does not, the job halts at the end.

Whatever a record cannot undo, and any error in making one, only removes the file that says that the records are whole. The lines go on, and a failure halts as before.

**Still open.** Scripts that append to one file, or list the directory in which another has made a file, halt the job. Taking back one append among others would move their
bytes, and the logs have no order that could show that a listing came first.

## Cost

The lines copy what they delete or overwrite, up to 1 GiB for each rank and a quarter of the free room in all, and sync a record for each name. In a job with scripts each
rank makes one more file at `MPI_Finalize`, and each process then appends once for each path that it uses. None of that was measured. A process outside the job that
reads or changes those files during the recovery is not noticed, and nor is a rank's [own system call](bug-own-system-calls.md). The roll-back looks at the lease before each step, with half a second to spare, and not inside its calls.

## Test

All of `last_lines`, and `scripts::lines_after_the_program_that_have_changed_a_file_do_not_skip_their_work`, which used to expect the halt.
`they_take_effect_once_if_every_script_appends_to_one_file` is expected to fail.
