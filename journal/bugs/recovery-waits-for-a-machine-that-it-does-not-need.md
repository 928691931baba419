# A recovery waited for any paused machine

## How it showed

An independent check of the record killed a rank while another machine was paused. It ran again only when that woke.

## Cause

Every recovery asked all machines for carried receipts.

## Fix

A machine that restarts its own rank asks nobody, if the ring is undamaged and reaches the last receipt that the rank shared. A sealed ring takes no more, so even a process that still runs shares nothing further.

**Still open, and the case still fails.** Its rank now starts 7 ms after the decision. But it has no checkpoint, and so replays `MPI_Init`, whose exchange includes a rank of the paused machine.
A later replay is likewise compared with every receiver that the rank has ever had. And after the loss of a machine, any other may hold the only copy of a receipt.

## Tests

`a_crashed_rank_recovers_while_a_machine_that_it_does_not_need_is_paused`. `record/recovery-waits-for-a-machine-that-it-does-not-need` is an expected failure.
