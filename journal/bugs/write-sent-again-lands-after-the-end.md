# A write that was sent again landed after the end

## How it showed

[The simulator of files](../file-simulator.md) found it, with two faults. An NFS server gave an error for a write, and the rank's machine then froze inside a call.
That call landed after the job had ended with 0, and put old bytes over newer ones.

## Cause

After an error a rank made all the writes of its run again, since a cache may have dropped them. On NFS none is cached, and each has a receipt that says so.
The successor trusted those receipts, and [watched](../nfs-calls-in-flight.md) only the write that had none.

## Fix

A write that has reached an NFS server is no longer held, and so is never sent again.

A later sweep found the same on other file servers, where writes must be sent again. A sync for a checkpoint comes after the run's claim has ended, so they had no claim at all.
They now have one that is marked as doubted, and a successor that finds such a claim watches every write of the run.

## Test

`no_write_is_sent_again_unless_a_successor_would_watch_for_it` in `tests/file-sim`.
