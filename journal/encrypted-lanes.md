# Encrypted lanes

## The problem

[Encryption was a switch](authentication.md), and off. Whoever was on the network's path could alter a checkpoint, and so run code as the job's user.
The switch also ruled out lanes between machines, since session keys stayed in the daemons.

## Options

| Option | Verdict |
|---|---|
| Turn the switch on, and do without lanes between machines | Not built. Every message between machines would go through two daemons, which is [what lanes were made to avoid](lanes.md), and no receipt would be carried |
| Encrypt only checkpoints and control | Not built. A payload is the user's data too, and an altered one is a wrong answer |
| The kernel's TLS on a lane's socket | Not tried. It needs a module that a cluster may not have |
| Ranks encrypt for themselves | Chosen |

## The design

The daemons derive two secrets from each lane's handshake, and pass them with the socket. `shm/src/lane/records.rs` is the one place that reads such a socket or prepares a write to it,
for payloads, credit, asks and answers. It uses `ring`'s AES-256-GCM, as the daemons do, so `libmpi` now links that crate.

- A record holds whole frames, and no more bytes than the longest frame. So what one reader leaves unfinished for the next still fits in the same pages.
- A record's nonce is its position in the socket's bytes, and its key follows from that position. The ranks that share a socket thus share one number for each direction.
- A sender can no longer write straight from its log. It makes one copy, and encrypts that.
- A lane's secrets are in its ranks' checkpoints. Whoever reads those has the job's data anyway. A restored rank discards its lanes, so no nonce is used twice.

## What went wrong

Without encryption, a buffer's whole frames end where its unfinished part begins, and one reader relied on that. With records it took tags for frames, and gave the lane up.
Nearly all tests of lanes passed even so, since the daemons repair whatever a lane loses. One failed, because it found no connection to damage.
`one_lane_between_machines_carries_many_long_messages_with_or_without_encryption` now asks that lanes last.
