# A survivor waited out a whole replay

## How it showed

An independent test of [withholding](diverged-replay-reaches-a-survivor.md) killed a rank 18 s after it had sent a field to a busy one. That one's `MPI_Recv` took 17 s, though replay made the field at once.

## Cause

Streams are compared only where their receivers' copies end. Nothing showed that the rest was what the predecessor had sent.

## Fix

A rank keeps one digest of all that it has sent, and its daemon makes a receipt of that each second in which it has changed (`node/src/rank_process/witness.rs`). That receipt holds nothing.
A successor that comes to the same digest has changed and skipped nothing, so its messages so far leave.

To release whatever precedes a later receipt would have needed no digest, but would let a changed payload through.

## Test

`record/survivor-waits-out-a-whole-replay`, where the wait is now 0.0 s, and `withheld_bytes_leave_as_far_as_a_predecessor_wrote_the_same`. The simulator makes these receipts too.
