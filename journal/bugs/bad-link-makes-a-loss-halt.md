# A bad link made a survivable loss halt the job

## How it showed

An independent test dropped the packets of one link, and then killed two machines. No copy of a checkpoint could be read, though all the shares that it needed were alive.

## Cause

After k-1 losses every remaining share is needed. The [detour](healthy-machine-is-rolled-back-for-a-bad-link.md) carries no checkpoints, and hid the link from the rules that would have replaced one end.

## Fix

A recovery whose fetch has failed over a link that is being gone round, and which cannot do without that holder, is tried on another machine (`protocol/src/machine/recovery/fetching.rs`). It has started no process, so nothing is undone.

## Test

`faults::shares::a_rank_leaves_a_spare_that_has_a_bad_link_to_a_share_which_it_needs`.
