# A spill that hung kept a stalemate from being broken

## How it showed

An independent review of commit 7481b8d found it.
A rank had more for a receiver than its log holds, and that receiver waited for another rank first. While the sender's store hung, the job was deadlocked, though all that it needed was in memory.

## Cause

A receiver takes messages that it has not asked for only when their sender's log is full. A log did not count as full while a spill was under way.

## Fix

A log that has had no page to give for a quarter of a second is full, whatever the spiller is doing (`node/src/log/mod.rs`).

## Cost

Behind a disk that pauses for that long, receivers are asked for a checkpoint sooner. This was not measured.

## Test

`a_stalemate_is_broken_while_a_spill_hangs` in `crates/node/src/log/tests`.
An independent review read the change, and ran the case that first showed the bug.
