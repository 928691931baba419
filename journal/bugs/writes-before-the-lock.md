# A successor wrote before it had its lock again

## How it showed

One of the project's own tests found it.
`drain::a_rank_takes_its_locks_with_it` failed now and then: after a recovery the file had grown, and its lock was free.
The restart for `SIGKILL` that followed in the log was only the test clearing up.

## Cause

As replay ended, a successor made the writes that it had held back, and then took its locks again. A process outside the job that had the lock meanwhile saw the file change under it.
The gap was always there. The pause of 20 ms by which a later read is told from an earlier one made it wide.

## Fix

The locks are taken after the files have been compared, since closing a file drops them, and before anything is written (`finish_writes` in `interpose/src/files/write.rs`).

## Cost

None was measured. While a successor waits for such a process, the writes of its last run stay in doubt.

## Test

`locks::a_successor_writes_nothing_until_it_has_its_lock_again`.
An independent review killed three ranks at once, again and again, while they took turns under one lock. None waited for another, and no update was lost.
