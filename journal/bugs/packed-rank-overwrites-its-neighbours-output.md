# A moved rank overwrote its neighbour's output

## How it showed

Found by an independent test with real models and their run scripts. Five ranks wrote one file for each node, named by `MPI_Get_processor_name`. After one loss with no spare, 14 of 100 snapshots were missing, with code 0.

## Cause

The name was a receipt, so replay was right, but each live call got the present machine's.

## Fix

MPI's name is that of the machine to which the rank was dealt. `uname`, `/etc/hostname` and `/proc/sys/kernel/hostname` give [the first computer's](../first-identity.md), to every thread, command and script.

## Test

`tests/cases/models/packed-rank-overwrites-its-neighbours-output`, and `identity::` in `tests/e2e`.
