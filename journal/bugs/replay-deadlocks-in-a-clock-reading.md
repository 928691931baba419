# Replay hung in a reading of a clock

## How it showed

An independent test of the core found it. Two ranks were restarted on a spare whose store was full, and the job hung.

## Cause

The receiver waited in `MPI_Wtime` for a delivery whose receipt came before that reading. The sender's full log waited for the receiver's checkpoint, which is never taken within a look outside.

## Fix

Before each such look, replay takes the messages that its receipts need, and may checkpoint meanwhile.

## Test

`record/replay-deadlocks-in-a-clock-reading`.
