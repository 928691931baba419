# One bad link rolled healthy ranks back

## How it showed

An independent check of the record dropped all packets between two machines for 25 s. One of them was replaced.

## Cause

Gossip, gathers and sweeps could go round a link, and payloads could not.

## Fix

`node/src/detours.rs` wraps the daemons' network, and relays all frames of one bad link through a third daemon. The protocol already takes lost and reordered frames, so it knows nothing of this.
The relay sees the frames in the clear, as any daemon of the job may.

An independent test of this fix found that a link which drops only large packets slowed the job from 80 steps a second to 6. Lanes were still made over it, since their handshakes are short.
Now none is, and `record/detour-crawls-when-the-link-drops-only-large-packets` keeps its pace.

**Still open:** a second bad link at the same machine, or one that outlasts `--wait-for-machines`, gets one end replaced. A detour has no lanes, and a job goes at the pace of its slowest link.
Weeks of that were judged worse than one restart. Its pace was not measured at a high rate of messages.

## Tests

`record/healthy-machine-is-rolled-back-for-a-bad-link` and `a_job_goes_round_one_bad_link_and_no_rank_is_restarted`. Three tests of a replacement now give `--wait-for-machines 15s`.
