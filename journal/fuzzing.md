# Fuzzing

**Problem.** No input may panic a daemon, least of all from a rank: one wild pointer would cost a whole machine, and
replay would repeat it on the next. `tests/fuzz-targets` has one function for each decoder. Its test gives each 5,000
random or mangled inputs, and `scripts/fuzz` runs the same functions under libFuzzer, on stable Rust and without a sanitizer.

Older property tests remain beside their code: frames, the handshake and datagrams in `wire`, messages and damaged
files in `vault`, the image's header and manifest in `snapshot`, and the console's streams in `cli`.

Each target ran for 60 s on a heavily loaded machine, after the fixes below, with no failure:

| Target | Decodes | Reachable by | Executions | Edges |
|---|---|---|---:|---:|
| `handshake` | greeting and reply | anyone | 133,045 | 668 |
| `datagram` | sealed gossip packets | anyone | 929,997 | 319 |
| `frames` | frames, in the clear and encrypted | who can alter traffic | 1,383,547 | 288 |
| `link` | shared header, outbox and `Record` | the rank's program | 989,619 | 594 |
| `sender_log` | a rank's claims about its pages | the rank's program | 1,349,389 | 447 |
| `daemon` | a rank's reports and captures, to a live `Machine`, through restarts | the rank's program | 300,474 | 3,428 |
| `rank` | receipts and envelopes, to a live `Engine` | key holders | 2,738,872 | 1,306 |
| `message` | `Message` | key holders | 5,357,258 | 740 |
| `client` | `Request` and `Reply` | key holders | 2,968,041 | 2,136 |
| `control` | control messages, the ledger included | key holders | 2,741,628 | 2,521 |
| `raft` | Raft's protobuf | key holders | 2,708,829 | 754 |
| `gossip` | SWIM packets, to a live member | key holders | 705,347 | 783 |
| `vault` | vault messages | key holders | 4,729,601 | 242 |
| `checkpoint` | a checkpoint's manifest and tails | key holders | 1,319,674 | 441 |
| `image` | a process image's manifest | key holders | 4,855,964 | 602 |

Nothing that a stranger makes up reaches a `Machine` or a `Control`: the handshake and the datagram's tag come first,
and a recorded datagram is only a duplicate.
So messages between daemons are decoded here, but not acted on. One that is well formed and false, such as a
position near 2^64, can panic its receiver. That takes the key, or with encryption off, the power to alter traffic.

## What it found

- **A capture was believed.** A source that had sent nothing, or more unreplayed receipts than there were, panicked the
  daemon. Reading the code showed more: a second capture while one was being stored, and an image longer than its
  staging memory. Worse, a mark beyond what had arrived would have let senders free payloads that no checkpoint
  held. The daemon now checks each of these, and treats the rank as crashed.
  The first version also refused any capture that had not been asked for. That broke the simulator's scripted
  stories, and was needless: any schedule of checkpoints is correct.
- **A receipt that named no rank** panicked the replaying rank. It now halts the job with a report.

A rank that damages its own payloads, or makes up a plausible receipt, cannot be told from a program that meant it.
