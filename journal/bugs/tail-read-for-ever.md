# A restarted rank read its tail for ever

## How it showed

An independent review of commit 7481b8d and an independent check of the promises both found it.
After one failure the whole job stood still, until some receiver next took a checkpoint. The new daemon read the same part of the fetched checkpoint again and again. It struck six of seven jobs of 512 ranks with small logs.

## Cause

If a receiver's checkpoint ends inside the tail that its sender inherits, its ack needs two digests from the same mark. Both need the disk, and an ack that has to wait starts again from the first.
The log kept one digest for each mark, so each replaced the other. With more than 16 streams, other streams' reads pushed them out too. The stream was never answered, so nothing left the rank.

The simulator and the model check have logs of their own, and could not see it.

## Fix

A digest that has been worked out leaves the list of reads, and is kept until its bytes are freed (`node/src/log/reading.rs`). So no read is ever made twice, however many an ack needs.

## Cost

32 bytes for each digest that needed the disk.

## Test

`crates/node/src/log/tests` runs the real log, link and checkpoints under the real protocol and the rules of consensus, in one thread and with a made-up clock. Budgets change, logs spill, ranks die,
and disks are slow or hang. It has no lanes. Without the fix, `a_restarted_rank_goes_on_when_its_receivers_have_checkpointed_inside_its_inherited_tails` and
`a_restarted_rank_goes_on_with_more_tails_than_it_may_read_at_once_from_a_slow_disk` fail.
An independent review ran the cases that first showed the bug again and again, and the simulator in all its modes with fresh seeds.
