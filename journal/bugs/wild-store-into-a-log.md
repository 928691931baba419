# A wild store into a log changed a message in replay

## How it showed

Who found it was not recorded. It is what [an earlier fix](wild-pointer-in-a-lane.md) had left open.
A rank overwrote a message in its own sender log after it had been received. The receiver was restarted, got the other bytes, and the job exited with 0.

## Cause

The log lies in its sender's memory. Every check of a stream was taken from the log, and none before the bytes went in.

## Fix

The envelope has a CRC-32 of the payload, taken from the program's buffer, and a seal over its own fields (`protocol/src/rank/envelope.rs`). The receiver checks the seal before it matches the message,
and the checksum before the receive completes. If either is wrong the job halts, and names the sender. That holds for a first delivery too, and for a log that has been spilled or checkpointed since.
No other copy of the message exists, and the sender's memory cannot be trusted, so the job cannot go on.

## Cost

One more CRC-32 of each byte at each end, with protection off too. A ping-pong between two ranks of one machine, with protection off, is the worst case, and takes about twice as long: 0.8 µs in place of 0.4 for 100 bytes,
2.0 in place of 1.1 for 4 KiB, and 150 in place of 80 for 1 MiB. Those are the best of 20 rounds on a busy computer. The figures in `docs/performance.md` have not been measured again.
The envelope keeps its 24 bytes, in a new layout.

A program that changes a buffer of [over 4 KiB](flag-set-during-a-send.md) while it is being sent, which MPI forbids, may now halt the job with no failure. Before, its receiver got a mixture of old and new bytes.

An independent tester read the change for truncated, cancelled and unexpected messages and for restarts in the middle of one, ran it under failures, and found nothing. Another found that it [halted a job that sends a flag](flag-set-during-a-send.md).

## Test

`faults::lanes::a_wild_store_into_a_log_does_not_change_a_message_in_replay`, and `no_byte_of_a_message_can_change_unnoticed` in `crates/protocol`.
