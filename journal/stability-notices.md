# Stability notices: direct or gossip

**Decision:** direct, and repaired by asking again. Gossip is used for membership alone.

## The problem

Things become stable, and someone has to hear of each.

| What | Who needs to know | If the news is late |
|---|---|---|
| A receipt is saved | the one daemon that holds the rank's sends | the job waits |
| A checkpoint is durable | each rank that sent to it | sender logs grow, at 300 MB/s a machine |
| All checkpoints of a round are stored | the consensus group | likewise |

Gossip (Guo, Hayden and van Renesse; Ropars and Morin for receipts) answers "does everyone have it?", and tells everyone.
Here each fact has one or a few readers, and its writer knows who they are.

For receipts there is no contest: a step lasts 50 to 200 us, and one turn of gossip is a thousand steps. The second row was raced.

## The race

- **Direct.** When its checkpoint is durable, a receiver sends each sender a `Want`.
- **Gossip** (commit ce037f2). What the checkpoint covers is a rumour. Each machine that hears it tells three others, drawn at
  random, every 100 ms, for 2 to 5 turns as the job grows. `Want` says nothing of checkpoints.

**Real daemons:** the desk shape, on a computer that was shared and overloaded, by turns. The delay runs from the receiver's daemon
finding its checkpoint durable to the sender's daemon freeing the bytes, and is read from the daemons' logs. At that commit:

    REGROW_GOSSIP=1 REGROW_LOG=regrow_node::site=debug regrow run -n 20 --machines 5 --checkpoint-every 1s -- halo -s 8000 -w 40000 -m 16

| | Median ms | Mean ms | Worst ms | Frees timed | Gossip, bytes a machine and round |
|---|--:|--:|--:|--:|--:|
| direct | 0.30 | 0.32 | 0.9 | 818 | |
| | 0.32 | 0.35 | 1.1 | 1,412 | |
| | 0.29 | 0.34 | 1.5 | 2,204 | |
| gossip | 13.4 | 15.8 | 117 | 818 | 15,200 |
| | 13.9 | 18.4 | 204 | 3,986 | 15,200 |
| | 6.0 | 12.8 | 124 | 2,006 | 15,200 |

The direct notices' bytes were not counted apart there.

**Simulated:** 8 ranks a machine with 8 neighbours each, links of 0.1 to 0.2 ms, one round, three seeds. Every stream was freed in every run.

    cargo run --release -p regrow-sim --example notices -- 512

| Machines | Direct: mean ms | Last, ms | Bytes a machine | Gossip: mean ms | Last, ms | Bytes a machine |
|--:|--:|--:|--:|--:|--:|--:|
| 5 | 0.15-0.30 | 0.20-0.96 | 1,020 | 12-14 | 100-111 | 21,994 |
| 64 | 0.15 | 0.20 | 1,668 | 93-101 | 313-403 | 603,687 |
| 512 | 0.14-0.15 | 0.20 | 1,690 | 148-152 | 417-423 | 6,157,357 |
| 1,000 (two seeds) | 0.14 | 0.20 | 1,692 | 163-168 | 506-607 | 12,044,337 |

**At the target's size gossip is a thousand times slower, and sends 3,600 times the bytes.** Its cost grows with the job, and that of
direct notices does not. A calculation before the race had guessed 0.7 to 0.9 s and 520 kB. The delay is less, because a machine that
has been silent passes a rumour on at its next tick. The bytes are more, because each machine hears each rumour 15 times. Exchanging
digests first would save much of that, but not the 520 kB that every machine must hear once.

## Repair

The plan was to keep gossip as the repair path for a lost notice. It turned out to need none. A receiver has one message,
`Want`, which always carries everything: what it has received, what it will take, and what its durable checkpoint covers. A
sender whose log is filling asks again with an `Offer`. So a lost notice is repaired exactly when it starts to matter, by
the same exchange that repairs lost payloads and greets a restarted rank.

## "All of these are stored"

Gossip was expected to earn its place once checkpoints depended on each other in cycles. It did not: recovery has to know for certain
whether anyone acted on that news, and gossip cannot say that nobody has heard. [A tree gathers it, and consensus records it](log-tails.md).
