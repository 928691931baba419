# The program was blamed for receipts that had been lost

## How it showed

An independent test with k = 2 lost two machines that shared no replica set, and that alone held a rank's latest clock readings. Its replay diverged, and the report said that the program was not deterministic.

## Cause

Consensus knew that the lost machines could be some receipt's last holders, since it waited for them. It kept no note of that.

## Fix

It notes those machines, and the ranks that are recovered without them (`control/src/rules/sweeps.rs`). If such a replay diverges, the report names the machines.
Otherwise the replay is itself the proof that no survivor depended on a lost receipt: [it does nothing new](diverged-replay-reaches-a-survivor.md) until it has repeated all that they have.

## Test

`a_replay_that_diverges_after_its_last_holders_were_lost_is_blamed_on_those`, and `record/lost-receipts-are-blamed-on-the-program`.
