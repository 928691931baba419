# A wild pointer damaged a neighbour's message

## How it showed

An independent review of the lanes found it.
One rank overwrote a word in the memory of a lane. Another rank on its machine received that word, and the job exited with 0.

## Cause

All receivers on a lane can write all of its rings, since any of them fills the others' from the socket. A frame's checksum ended at the socket, and within a machine there was none.
A daemon also believed the inlet, which says how far a receiver has got, and would have left a gap in the stream.
It believed the outlet too, which says how far the sender has got. After a receiver had raised that and was restarted, it waited for ever for a message that was forecast and never sent.

## Fix

A ring holds whole frames, with the sender's checksum. The receiver copies each to its own memory, checks the copy, and takes that. The marks in an inlet have a check too.
Damage to either breaks the lane, and the daemons repair its streams from the last mark that was whole. The outlets have a page of their own, which receivers can only read. The other words of a lane can only make it lose or repeat frames.

## Cost

One more copy and one more CRC-32 of each byte at the receiver, one more CRC-32 at a sender within a machine, and 8 bytes for each record. That was not measured.
A receiver has a buffer of up to 32 KiB for each lane. The layout of shared memory has a new version.

## Test

`faults::lanes::a_wild_pointer_damages_no_message_of_a_neighbour`, and `a_wild_store_into_an_inlet_is_not_taken_for_a_mark` in `crates/shm`.
An independent review overwrote each word of the outlets and inlets, with and without kills. That showed the wait, whose test is `faults::lanes::a_wild_pointer_makes_no_replay_wait_for_bytes_that_were_never_sent`.

## A sender's own outlets

A sender can overwrite those, and a receiver that was then restarted waited in the same way. So before each claim the sender stores that position a second time, multiplied by an odd number, and the daemon believes the lesser of the two.
Damage to the second word nearly always makes it stand for a huge position, so the first then counts. That costs one multiplication and one store for each frame, which was not measured.
The tests are `faults::lanes::a_wild_store_into_a_senders_own_outlet_does_not_hang_the_job` and `a_wild_store_into_an_outlet_is_not_taken_for_a_claim`. A store into its own log [is noticed](wild-store-into-a-log.md).
