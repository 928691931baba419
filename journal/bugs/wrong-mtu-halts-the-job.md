# A machine that lost large packets halted the job

## How it showed

An independent test of the core dropped the packets of over 1,500 bytes that left one machine. Messages were short and passed, but its rank got no checkpoint, and the job halted with a spare idle.
With such packets dropped on their way to the spare, one loss halted it. [The fix for one such link](bad-link-makes-a-loss-halt.md) covers that.

## Cause

A machine is [replaced for its transfers](no-new-connection.md) only if none of its calls is answered, and handshakes are short.

## Fix

To count finished transfers instead was rejected: a peer whose disk hangs looks the same, so healthy machines would be replaced while the job could still wait.

Where a rank would halt the job since its checkpoint cannot be stored, and the last failure was the connection's, it is restarted on another machine (`hosted_rank/checkpoints.rs`).
That is an ordinary recovery from its last durable checkpoint, and it only takes the place of a halt. A successor that has made no newer checkpoint durable halts as before, so hung stores cannot keep ranks moving for ever.

## Still open

The machine stays, and is not named until its ranks move. A rank that is restarted on it later halts the job.

## Tests

`record/wrong-mtu-halts-the-job`, and `a_rank_whose_checkpoint_no_connection_carries_is_tried_on_another_machine` in the tests of `crates/protocol`, beside the expected failure.
