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

## The defences, as built

Encryption has since become [the default](encrypted-lanes.md).

A job directory or a store that another user owns, or may write in, is refused with code 2 before anything in it is used. A sticky directory of root's,
such as `/tmp`, may be given as `--store`, since each machine makes its own directory there. The directories above are not checked, so that a job can live in `/tmp` or in a group's project directory.
Whoever may rename what is in one of those can take a running job's directory away. But its daemons run nothing from one that is put in its place:
they reach their code through a directory `guard-*`, whose name follows from the key. Keep that name to yourself. After an upgrade, the job's copy of Regrow is run only from a directory that has been opened and found to be yours alone.

Root may look at any user's job and give it orders, but cannot resume it, attach to it or start a daemon for it. Root's command then acts as the job's owner,
and keeps only its right to read. Only a report that `--output` sends to a path in which that user owns nothing is written as root.

The job directory also holds the copies of the program and of Regrow that the job runs, so `regrow node` and `regrow resume` run code
from it. A daemon hands those out through a local socket that has no name. It is reached through a descriptor that ranks
inherit, and each end checks that the other is the job's user.

**Connections** open with the [Noise](https://noiseprotocol.org) handshake
`NNpsk0_25519_ChaChaPoly_SHA256`, keyed by the job's key, which is itself never sent. The dialler then
proves that it knows the new session's key, so a recording is useless. The handshake names the daemon
that the dialler expects, so a restarted one is never mistaken for its predecessor. Both ends must
agree on encryption, and nobody between them can turn it off. A command such as `regrow status` calls whichever daemon is at an address,
so its connections are always encrypted: one who passes its handshake on to another daemon gains nothing.

Frames use AES-256-GCM. Each direction has its own key, which changes every
16 GiB. A block of a checkpoint is sealed like a frame, and opened on arrival. One that is altered, dropped, repeated or moved ends the connection. Session keys come from
a fresh Diffie-Hellman exchange, so a job's key that leaks later does not open recorded connections.

**Lanes** are the shortcuts on which ranks exchange busy streams by themselves. One between machines is a connection like any other, which
the two daemons hand to their ranks after the handshake. The ranks encrypt in the same way, with keys that open only that lane. Those are in their memory, and so in their checkpoints.
An encrypted lane also sends short messages by UDP, between two ports of the kernel's choice. A packet without a true tag is dropped. If a firewall stops them, the lane uses only its connection.
A lane's memory has no name, and is passed only to its ranks. Within a machine its receivers can also read all of the sender's log. A rank sleeps on a local socket whose name any user can see. The kernel drops
whatever is sent to that without a secret of 64 bits, which is drawn for each incarnation.

**Gossip packets** use XChaCha20-Poly1305, and keep its tag under `--no-encrypt`. A packet
whose tag is wrong is dropped before it is parsed. A leaked key does open recorded gossip. Each packet begins with 64 bits that follow from the key and the
address that it is sent to. The kernel drops any other before it is queued, so a stranger's flood does not crowd gossip out.
A packet names the daemon that it is for, which takes it only once. That needs no agreement of clocks.

**Strangers** reach only the listener's thread. It reads a greeting of 74 bytes from each, and nothing
that a stranger sends decides the size of anything. At most 64 callers that have not shown the key are
kept, for at most 10 seconds, and the oldest goes first. Callers that have shown it wait in a queue of
their own, which strangers cannot touch. A stranger can learn that the port is Regrow's, and its protocol's version.

A flood that outruns one thread, or the kernel's own queue, delays new connections, though not those that are open.
A listener hangs up on a repeat of any of its last 100,000 greetings. An older one gets a place in the second queue, but never gets in.

**Stored checkpoints** are in the daemon's memory, and left out of its core dumps. Those that do not fit are files of mode 0600 in a directory of mode 0700. They are not encrypted
in either place, and they hold all of a rank's memory, so put `--store` on a disk that may hold that.
A file is opened again only if it is no link and is still this user's. Each block has a CRC-32 that is kept in the daemon's memory and checked on every read. The file of a superseded copy
is kept, with its contents, until the rank's next copy is written over it. A daemon deletes its files when it ends. If it is killed, a small process beside it (`__sweep`) does so. If that dies too, as in a power cut, they stay until a daemon of yours next starts on that machine, with that store or with one beside it.
The latter clears only stores that are named like the default one or the batch script's, are on the machine's own disk, and have not changed for ten minutes. Clear by hand the store of a machine that leaves your hands, and that of a killed daemon on a file system without `flock`, such as Lustre with `noflock`.

The port for metrics has its own bounds.
A thread of its own answers, from a copy that the daemon makes once a second, and never holds up the daemon. It keeps at most
32 callers, for at most 5 seconds, and the oldest goes first. It reads at most 8 KiB from each, and takes at most 800 a second.
A greater flood can keep Prometheus out.

**`regrow drain` and `regrow kill`** need the key like any other command. They name ranks and machines, and nothing to run.
**`regrow doctor`** has no job yet, and so no key. Its examiners take requests from their stdin alone. For a few seconds they listen
on the job's port, and answer a random number with the same number. Their trial jobs have keys of their own, and listen only on loopback.

    cargo test -p regrow-transport -p regrow-vault -p regrow-shm

These tests use real sockets and disks. They cover wrong keys, played-back and altered connections,
garbage and floods. Property tests feed random and damaged input to each decoder in the first two crates.
`cargo test -p regrow-fuzz-targets` does so for every decoder, and `scripts/fuzz` runs them under libFuzzer.

The algorithms come from the `snow`, `ring` and `chacha20poly1305` crates. The way in which Regrow
combines them has had no outside review. `make advisories` checks all crates against RustSec's database. It allows [two entries](dependencies.md#advisories): a crate that is unmaintained, and a fault that the version in use does not have.
