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
every failure with a lock would be certain.

## Cost

Such a script no longer survives a failure, and its rank is not moved by a drain. `flock FILE ./model` is not affected, since the program inherits
that lock.

## Test

`locks::a_failure_with_a_lock_halts_the_job_if_a_child_that_cannot_be_watched_may_have_taken_it` and
`scripts::a_lock_that_the_script_alone_has_halts_the_job_at_a_failure`.

An independent review tried `flock FILE ./model`, which survives a failure. `unrecorded::an_outsider_does_not_get_a_ranks_lock_unnoticed_during_a_recovery` is expected to fail.
