# One failed deposit halted a rank that went on to compute

## How it showed

An independent test lost a spare during a deposit. The rank then called nothing for twice `--wait-for-machines`, and the job halted because its checkpoint "cannot be stored".

## Cause

The failure started a clock that only a stored checkpoint stops. That checkpoint was discarded, and the next could not be taken.

## Fix

The clock stands still from a discard until the next deposit (`protocol/src/machine/checkpoint_replicator.rs`). It is not reset, so stores that refuse every checkpoint still halt the job.

## Test

`checkpoints/one-failed-deposit-halts-a-computing-rank`.
