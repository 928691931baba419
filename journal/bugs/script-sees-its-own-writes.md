# A script that ran again saw its own writes, or halted for nothing

## How it showed

An independent review of commit 7481b8d found the halt for a lock. Who found the rest was not recorded.
After `exec 3>notes`, a script that ran again found what it had written there the first time, and the job exited with 0. On a machine with a copy of the
job directory it took a half-made file for a whole one. It halted for `mktemp -d`, a hard link, a read between two writes, and `exec 9>lock`.

## Cause

The log of a script's changes counted calls on names, and not writes. A copy has no log, which was taken for there having been no change. `mktemp` drew
another name, only symbolic links were recognised as made before, and emptying an empty lock file moved its time.

## Fix

The log also says which files were written. A second run only repeats what is there, so it may look at such a file exactly when it has begun it anew and
has come to its end. That replaces the count for files that are whole. `mktemp` is given its first random bytes and times again, a hard link to the same file succeeds
again, and an empty file is not emptied again.

A daemon leaves a mark in the job directory before it starts a rank without a checkpoint. If an earlier incarnation's is missing, the script halts the job
when it meets anything that has changed since the job was made.

Taking the first run's changes back was considered. The program's own early receipts depend on those files, and every rank's script works on them at once.

A lock that the script alone has still halts the job. The kernel has freed it, and nothing can show that no other process has had it meanwhile.

## Cost

One more file for each rank, and one more entry for each file that a script writes. Neither was measured. A script that runs again now halts if it reads a file
that it has changed in place, or asks for the status of its own unfinished log. With a copy of the job directory most scripts that look at files halt.

## Test

In `scripts`: the two that begin with `a_script_that_runs_again_does_not_see_what` and `a_script_that_runs_again_from_a_copy`,
`a_script_that_runs_again_does_not_read_what_it_has_yet_to_write_through_the_same_descriptor`, `a_script_that_makes_a_hard_link_runs_again`,
`a_script_that_makes_a_temporary_directory_runs_again`, `a_script_that_reads_a_file_between_two_writes_runs_again` and `a_script_that_empties_its_lock_file_runs_again`.
An independent review ran 28 wrappers through one early failure, before and after this fix. The only new halts were those under "Cost".
The halt for a status [has been mended](status-of-an-unfinished-log.md).
