# Whom a recovery asks

**Decision:** a gather asks the loggers, the successors and the lane peers of the incarnations that have been replaced since the last sweep. `MPI_Init` exchanges no messages.

## The problem

A [gather](gathers-and-sweeps.md) asked every machine, so with one machine paused an unrelated restart took 15 s. On 512 machines one is nearly always slow.
The least that a recovery needs is the machines that the lost ranks talked to, and enough of their replicas: about 12 to 25 for a halo code, whatever the job's size.

## Where the peers are kept

`tests/model-check/src/peers.rs` had [shown whom to ask](own-schedules.md#what-had-to-change). It left open how a successor learns the peers of *other* lost ranks.

| Option | Verdict |
|---|---|
| A receipt for each peer, and a proposal that puts a lost rank's peers in the roster | not built. Each checkpoint trims receipts, so the manifest would need them too. And each gather would wait for every other recovery's proposal |
| All peers in the roster, through consensus | not built. 180,000 pairs at 10,000 machines, and a lane would wait for a vote |
| **A list beside the receipts, on the same loggers** | chosen. The roster names only loggers, which it knew anyway. Their answers name the peers, so a gather is two round trips |

A logger keeps a replaced incarnation's list until the roster says that a sweep has ended, even if the successor has settled elsewhere. A peer that is a logger needs no name, so a job of five machines sends none.
The daemon names a peer as it dials, and so a lane comes no later than before.

## What the model had left out

- **Sets that a rank has left.** k old loggers may be all that makes a receipt safe, so the ledger remembers those until a sweep.
- **Successors.** A gather's answer is a third way for a receipt to travel. So each successor is asked by the others.
- **More losses than k-1.** If k loggers of one set are lost, the peers may be unknown. The gather then asks all machines, so it finds what it did before.
- **A ring that the program has written over.** Its machine answers with that rank's own peers and loggers.
- **A rack.** 32 successors would each connect to some 400 machines (calculated), so beyond 64 loggers and successors the tree is used.
- **Logger lanes** went to any member of a set. They now go only to its 2k-1 loggers.

## Why it waits for every logger

A seal needs all but k-1 of them, and a gather could find all that survivors depend on from as few. But a logger may have an unacknowledged receipt of b's that depends on one of a's.
If b's successor hears that logger and a's does not, b replays a message that a never sends again. Leaving a logger out would have to be agreed by consensus, and taken back if a second loss makes it needed. That was not built.

## The barrier of `MPI_Init`

The test that had shown the problem still failed, and the guess that gathers caused it was wrong. Its rank crashed alone, and asked nobody. But `MPI_Init` had [a barrier](scripts-run-once.md).
Until its first checkpoint a rank needed those messages again, and ever after it had to hear from their receivers what they had got.

Consensus now counts the ranks that have arrived, with one proposal for each machine, and the roster lets them go. A restarted rank finds that settled.

**What is left.** A rank still has to hear from every rank that it has ever sent to. A receipt that closes an idle stream would end that, and would have to be repeated after each checkpoint. Not built.

## Measured

On a busy computer, with one run of each:

| | 50d663ca | Now |
|---|--:|--:|
| A rank crashes while a stranger is paused for 15 s: until it runs again (`record/recovery-waits-for-a-machine-that-it-does-not-need`) | 15.0 s | 0.1 s |
| One of 18 machines is lost while a stranger is paused for 9 s: from the verdict to the restore | 5.6 s | 0.04 s |

The first row is the barrier's doing, and the second the gather's. The repair still ends only once the stranger answers a sweep.

## Checks

    cargo test -p regrow-sim --test carrying --test bugs
    cargo test -p regrow-model-check --test model peer

25,000 seeds of the simulator broke no promise: 22,000 with `--readings`, of which 4,000 had drains and 3,000 more losses than are promised. 15,587 had direct questions, and 33 used the tree.
It catches `gather-skips-peers` by seeds, and `carry-before-naming` and `gather-for-own-only` by stories. The model of carrying has a peer that is no logger, on six machines with k = 2.

One seed raised a false alarm, since the new wait moved its timing. The checker of withholding took bytes that a successor had itself shipped on a lane for its predecessor's.

## Where it is in the code

As of 0.3.0. [The manual](../docs/architecture.md) has the short form.

1. Gossip or a broken connection raises a suspicion. A verdict takes both the word of one of the machine's two watchers and the voters' own failure to reach it (`control/src/inquest.rs`).
   Meanwhile the spare that would get its ranks fetches their checkpoints (`machine/recovery/early.rs`). The voters declare it lost only if the job can be recovered without every machine that is silent. Otherwise they wait for `--wait-for-machines`, and halt.
2. The new roster places each lost rank on a spare or a survivor, with the next incarnation and a new replica set.
3. `Recovery` (`machine/recovery.rs`) seals the old sets, and needs answers from all but k-1 members of each. It fetches the latest durable checkpoint, and the receipts that follow it.
   Meanwhile a *gather* asks the lost ranks' loggers and lane peers for later receipts that were only carried (`machine/gathers.rs`).
4. What it found may be on fewer than k machines. So it is all saved and stored again, and nothing is released until the receipts are saved. Then the roster forgets the old sets.
5. The checkpoint is decoded and expanded on several cores (`vault/src/expansion.rs`), and `regrow __restore` becomes the captured process (`snapshot/src/restore`). The restarted rank tells each sender how many bytes it has, and the sender sends the rest from its log.
   It follows its receipts, and then its forecasts, until it is proved that no predecessor got further (`protocol/src/rank/engine/replay.rs`).
6. The rank's own sends are logged again, and not transmitted. Each receiver gives a digest of what it has, and the job halts if replay produces other bytes.
   Until all have been matched, also by the ranks that recover with it (`machine/partners.rs`), whatever is new is withheld (`machine/hosted_rank/withholding.rs`).
7. A sender that was lost too may have left out what the rank needs. The rank then *jumps*: it is restarted from its later checkpoint, which is stored though it was never certified (`machine/hosted_rank/repairing.rs`).
   So the losses count against the next until every restarted rank has a durable checkpoint past that one.

Survivors do nothing but answer. A rank that crashes alone takes the same path on the same machine, whose daemon keeps what the checkpoint lacks of its log (`node/src/log/kept.rs`). One that keeps dying ends the job (`control/src/rules/crashes.rs`).
A daemon that starts again, or that wakes to find itself replaced, has a new identity and an empty vault, and joins as a spare.

Gossip misses three kinds of failure. A *gray* machine learns from the probes of those that use it that it lags behind the rest (`node/src/health.rs`), and is relieved of its duties (`control/src/rules/gray.rs`).
Live machines between which no connection works report that, and one of them is replaced (`control/src/rules/links.rs`). A daemon whose event loop is stuck exits (`node/src/watchdog.rs`).

A drain is a recovery that is prepared for: each rank is held at a checkpoint, and restarted elsewhere (`control/src/rules/draining.rs`). Ranks leave crowded and slow machines in the same way (`control/src/rules/balancing.rs`).
