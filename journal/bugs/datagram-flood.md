# A flood of garbage got a machine replaced

## How it showed

An independent review of commit 7481b8d found it.
Four processes sent short garbage to one machine's gossip port. The kernel dropped most of what came, so the machine was declared lost and its rank restarted.

## Cause

Every datagram took a place in the socket's queue, and cost the daemon a key derivation and a tag.

## Fix

The first 8 bytes of a packet's nonce follow from the job's key and the receiver's address, and a socket filter drops whatever lacks them.

## Cost

One more HMAC for each packet sent, which was not measured. Packets are no longer, and 128 bits of a nonce are still random. Older daemons cannot gossip with newer ones,
and a daemon must be called at the very address that it is bound to.

## Test

`faults::strangers::garbage_takes_no_room_in_the_queue_for_gossip` in `tests/e2e`, and `datagram::a_packet_for_another_address_is_dropped_like_a_strangers` in `crates/transport/tests`.
An independent review ran jobs on IPv6 and IPv4-mapped addresses. A daemon binds to the very address that others call, so the two marks agree.
