# Survivors with full logs waited seconds for a silent vault

## How it showed

The documents already admitted it, and an independent check of the promises reproduced it.
Two machines fell silent that only held checkpoints. Ranks that never talked to a failed rank stood still for 2 to 4 s, if their logs were full.

## Cause

A full log waits for its receivers' checkpoints. Those gave a silent vault three seconds, as they do a slow one, and then gave a second to a round that could not be committed.

## Fix

A daemon answers an inquiry from memory, so one that has not answered for a quarter of a second is silent. While a sender is stopped for want of a checkpoint, such a vault is passed over at once,
and the checkpoint does not wait for its round (`machine/checkpoint_replicator.rs`, `hosted_rank/round.rs`).

A rank with a full log still waits for the deposit itself. It waits for up to a second and two deposits more if the silent machine has ranks and is none of its receiver's vaults.
Spilling meanwhile would hide that, and was not done: it lengthens the very tails that then have to be stored.

## Cost

Where answers really take a quarter of a second while logs are full, more checkpoints are stored with whole tails, and on more vaults. This was not measured.

## Test

`a_silent_vault_is_passed_over_at_once_while_a_sender_is_stopped` and `a_commit_is_not_waited_for_while_a_sender_is_stopped` in `crates/protocol/tests/machine/checkpoint_replicator.rs`.
An independent review read the change, and ran the simulator in all its modes with fresh seeds.

## A rank waited for its own checkpoint

**How it showed.** In `audit/frozen/check build bystanders-of-a-silent-rank`, ranks stood still for 1.7 s, and at times until the verdict or for 10 s.

**Cause.** A pinned checkpoint keeps the pages of its whole tails, in case it has to fall back. So a log stayed full after its receiver had let it free everything.
That rank's checkpoint counted as one that nobody was waiting for, and gave its round 10 s. The simulator's log has no pages, so it could not show this.

**Fix.** A rank's own full log makes its checkpoint urgent, as a sender's does (`hosted_rank/round.rs`). An urgent checkpoint also waits no longer for a commit than its whole tails would take at 256 MiB/s,
between a quarter of a second and the second that it used to wait, and two deposits as before.

**Cost.** Where logs are full and rounds are slow, more checkpoints are stored with whole tails. This was not measured.

**Test.** `a_rank_whose_own_log_is_full_does_not_wait_long_for_a_commit`. The scenario was run on a busy computer, with silences of 4 s.
The longest standstill was 3.9 and 4.0 s before, 1.2 and 1.4 s with the first rule alone, and 0.8 s twice with both.
An independent review ran it again, and also both `replay-stalls` scenarios and the simulator with fresh seeds.

## Still open

With long tails a rank still waits for a second, and then for its deposits: `nor_does_one_with_a_large_log_wait_for_a_second` is expected to fail.
A rank cannot tell a silent machine from a slow round, and a large job would stand still for longer if it stored gigabytes of tails after every slow one. Passing news of silence along the tree was considered, and not tried.
