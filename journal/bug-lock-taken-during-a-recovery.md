# A lock was taken during a recovery

## How it showed

A rank failed while it or its script held a lock. A static child of another rank, or a process outside the job, took the lock and updated a counter in
another file. The restored rank then wrote over that update, and the job exited with 0.

## Cause

The kernel frees the locks of a process that dies, and only watched processes respect the record of them. A successor looked only at the locked file
itself. A script's own lock stayed free until the program ended.

## Fix

A successor that takes a lock again halts if a child that cannot be watched may have run since the lock was last seen. A rank whose script alone has a
lock halts when it is restored, unless that is from an archive, and says so at its first checkpoint.

A process outside the job can still take a rank's own lock for the seconds of a recovery. The kernel keeps no history of locks, so only a halt at
every failure with a lock would be certain, and that would end each job under `flock FILE ./model` at its first failure. So a successor notes the time for which its lock may have been free.
While it holds that lock, it halts before it writes, empties or replaces a file that was last written in that time, unless a claim explains that. This is the usual lost update.
A random program showed that nothing explained the writes to a scratch file which was then linked, so the link claims them.

It misses a file that the job had changed too since the lock was taken or last captured, one that the rank only reads, and an outsider that only reads. To halt for each file
that the rank has read would halt a job whose user edits a namelist.

## Cost

Such a script no longer survives a failure, and its rank is not moved by a drain. `flock FILE ./model` is not affected, since the program inherits
that lock. A rank that holds a lock across a failure looks at each file before it changes it, which was not measured. It halts needlessly if a user or another rank's script had changed that
file between the last checkpoint and the recovery, since a successor is not told when its predecessor died.

## Test

`locks::a_failure_with_a_lock_halts_the_job_if_a_child_that_cannot_be_watched_may_have_taken_it` and
`scripts::a_lock_that_the_script_alone_has_halts_the_job_at_a_failure`.

An independent review tried `flock FILE ./model`, which survives a failure. `unrecorded::an_outsider_does_not_get_a_ranks_lock_unnoticed_during_a_recovery` now passes, and `nor_does_one_that_comes_between_two_of_the_ranks_writes` is expected to fail.
A second review ran scripts that take a lock and prepare a file, which survive a failure unless another rank's script prepares it later. `a_file_that_was_changed_while_the_rank_still_had_its_lock_halts_nothing` shows that halt, and is expected to fail.
