# A machine that lost its large packets hung the job

## How it showed

An independent review of commit 7481b8d found it, though a part of it was already known.
One machine's large packets were lost, as with a wrong MTU, and its rank talked to 79 others. The job stood still for good, as `running`. If that machine was the first leader from the start, the job could not start.
A link that carried short frames, and that every long one reset, stalled the job likewise.

## Cause

A machine submitted all its complaints in one message. From about 50 on that needed TCP, which was what it complained of. If it led, its entry was never committed, while its heartbeats were datagrams and kept it in office.
And a connection that had carried any frame before its reset counted as proof that the link was good.

## Fix

- Proposals are submitted in pieces that each fit a datagram (`control/src/control/deciding.rs`).
- A leader that has got nothing committed for three failure timeouts steps down, and stays out of elections for as long (`control/src/consensus.rs`).
- When a connection ends, the kernel is asked whether its longest frame was acknowledged. After a long frame that was not, no connection to that peer counts as good until another has got through (`transport/src/mesh/pairing.rs`).

## Cost

A leader whose commits really take that long causes an election. Nothing was measured.

## Test

`a_machine_that_loses_large_packets_gets_its_complaints_through` and the two after it in `crates/control/tests/network/links.rs`, and `faults::network::one_end_of_a_link_that_every_large_packet_resets_is_replaced`.
An independent review ran the simulator with the real control plane and fresh seeds, and real jobs under random faults.
