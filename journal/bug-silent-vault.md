# Survivors with full logs waited seconds for a silent vault

## How it showed

Two machines fell silent that only held checkpoints. Ranks that never talked to a failed rank stood still for 2 to 4 s, if their logs were full.

## Cause

A full log waits for its receivers' checkpoints. Those gave a silent vault three seconds, as they do a slow one, and then gave a second to a round that could not be committed.

## Fix

A daemon answers an inquiry from memory, so one that has not answered for a quarter of a second is silent. While a sender is stopped for want of a checkpoint, such a vault is passed over at once,
and the checkpoint does not wait for its round (`machine/checkpoint_replicator.rs`, `hosted_rank/round.rs`).

A rank with a full log still waits for the deposit itself. It waits for a second and two deposits more if the silent machine has ranks and is none of its receiver's vaults.
Spilling meanwhile would hide that, and was not done: it lengthens the very tails that then have to be stored.

## Cost

Where answers really take a quarter of a second while logs are full, more checkpoints are stored with whole tails, and on more vaults. This was not measured.

## Test

`a_silent_vault_is_passed_over_at_once_while_a_sender_is_stopped` and `nor_is_a_commit_waited_for_then` in `crates/protocol/tests/machine/checkpoint_replicator.rs`.
An independent review read the change, and ran the simulator in all its modes with fresh seeds.

## Still open

`audit/frozen/check build bystanders-of-a-silent-rank` shows the wait that is left, and is expected to fail. With silences of 14 s it was 1.7 to 1.8 s three times, and 10.3 s once.
With the default timeout it lasted until the verdict in 5 runs of 16. The documents allow a second and two deposits. The 10 s are those of a round that nobody is waiting for,
so presumably the receiver had not learnt that its sender's log was full. That was not confirmed, and no fix was tried.
