# Authenticating connections, and what encryption costs

## The problem

A daemon restores process images that arrive over the network, on a cluster that other users share.
So every connection must prove that it belongs to the job. But at the target rate a machine sends and
receives 320,000 frames of about 940 B a second, on cores that the ranks want. What can each frame afford?

## Measured

    cargo run --release -p regrow-transport --example frame_cost

One thread drives two meshes over loopback TCP. The figure is processor time, the kernel's included,
to queue, write, read and check one frame. Median (least-most) of 7 alternating runs, on a shared
32-core Xeon virtual machine with AES-NI and VAES, under Linux 6.18, with a load average of about 4.

| Frame | Frames to a write | CRC-32, ns | AES-256-GCM, ns | Difference, ns |
|---|---|---|---|---|
| 64 B | 32 | 127 (126-200) | 311 (310-400) | 184 |
| 940 B | 1 | 2,747 (2,675-3,770) | 3,245 (3,198-4,938) | 498 |
| 940 B | 32 | 244 (240-252) | 682 (670-706) | 438 |
| 64 KiB | 1 | 12,441 (12,110-12,880) | 27,848 (26,936-29,137) | 15,407 |

Calculated from these for 320,000 payloads a second each way: in batches of 32, 0.08 of a core with
the checksum and 0.22 with encryption. With one write each, 0.88 and 1.04. Receipts and checkpoints
come on top. The effect on a whole job's time has not been measured.

**Batching matters five times as much as encryption does.** A write of its own adds 2.5 us to a
frame, and encryption 0.44 us. So frames are built directly in one buffer for each peer, and written together.

## Decided

**The handshake is always authenticated, and frames are checksummed unless the user asks for
encryption.** On a machine with 8 ranks, 0.14 of a core is 1.7% of its processors, and over three weeks
1% is five hours. The usual attacker on a cluster is another unprivileged user, or another job on the same
port, and the handshake stops both. [docs/security.md](../docs/security.md) says what it does not stop.

The other options were judged on paper, not measured:

| Option | Why not |
|---|---|
| Send the key as a password | It gives the key to whoever takes a dead daemon's port. |
| TLS, with rustls | It wants certificates where a job has one shared secret, and keeps buffers of its own between ours and the socket. |
| Noise's own transport messages | They hold at most 64 KiB, and `snow` encrypts from one buffer to another. We take the handshake's two keys, and encrypt in place with `ring`. |
| A keyed MAC on each frame, without encryption | A third mode to explain and test, which could save only a part of 0.44 us. |
| No checksum, leaving it to TCP | TCP's 16 bits pass one random corruption in 65,536, and each machine sends over 500 TB in a three-week run. The answer must be right to the bit. |

Three details are easy to get wrong:

- **The first message of NNpsk0 can be played back.** With encryption that is harmless, as the impostor
  cannot make a frame. With checksums it could. So the listener waits for a third message, made with
  the new session's key. Frames follow it at once, so it costs no round trip.
- **Evicting the oldest handshake is not enough against a flood**, because a real peer's becomes the
  oldest within milliseconds. So callers that have shown the key have their own queue, and
  `TCP_DEFER_ACCEPT` means that a real peer's greeting is already there when it is accepted.
- **Gossip has one key and no counters, so its nonces are random.** 512 machines that each send 10 packets
  a second pass 2^32 in ten days, which is the limit for AES-GCM's 96-bit nonces. XChaCha20's have 192 bits.

## Checkpoints

    git checkout f203bcb8 && cargo run --release -p regrow-vault --example transfer_rate -- DIRECTORY

Four checkpoints of 256 MiB go at once over loopback to a vault on ext4, and are synced. Then one is
fetched back. Three runs each on the same machine, whose disk was in other use, in MiB/s:

| | CRC-32 | AES-256-GCM |
|---|---|---|
| Deposit | 912, 2,420, 2,771 | 2,439, 1,789, 2,803 |
| Fetch | 294, 1,059, 1,388 | 801, 249, 385 |
| One plain 1 GiB write and sync, just before | 347, 1,530, 1,760 | 1,616, 1,022, 2,013 |

Deposits kept ahead of a plain write in every run, with or without encryption. Fetches varied too much
to compare, and the cause of their slow runs was not found. A fetch is on the path of every recovery, so
it is worth measuring again on a quiet machine.
