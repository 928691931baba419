# A bad link made a survivable loss halt the job

## How it showed

An independent test dropped the packets of one link, and then killed two machines. No copy of a checkpoint could be read, though all the shares that it needed were alive.

## Cause

After k-1 losses every remaining share is needed. The [detour](healthy-machine-is-rolled-back-for-a-bad-link.md) carries no checkpoints, and hid the link from the rules that would have replaced one end.

## Fix

A recovery whose fetch has failed over a link that is being gone round, and which cannot do without that holder, is tried on another machine (`protocol/src/machine/recovery/fetching.rs`). It has started no process, so nothing is undone.

An independent test of that fix dropped only large packets, or only new connections. Messages passed, nothing went round the link, and the job halted as before.
So where a recovery would halt, and the holders whose connections have failed would make up what it lacks, it is tried on another machine too. That takes the whole wait,
since a slow holder looks the same, and a move must not use up the three machines that are tried while the job could still have waited.

## Cost

A holder that no machine can reach, as when its disk hangs, delays the halt by up to two more waits.

## Tests

`faults::shares::a_rank_leaves_a_spare_that_has_a_bad_link_to_a_share_which_it_needs`, `record/half-bad-link-makes-a-survivable-loss-halt`,
and `a_checkpoint_behind_a_connection_that_fails_for_the_whole_wait_is_tried_from_another_machine`.
