# Stability notices: direct or gossip

**Decision:** direct, and repaired by asking again. Gossip is used for membership alone.

## The problem

Two things become stable, and someone has to hear of each.

| What | Who needs to know | If the news is late |
|---|---|---|
| A receipt is saved | the one daemon that holds the rank's sends | the job waits |
| A checkpoint is durable | each rank that sent to it | sender logs grow, at 300 MB/s a machine |

Gossip (Guo, Hayden and van Renesse; Ropars and Morin for receipts) answers "does everyone have it?", and tells everyone.
Here each fact has one or a few readers, and its writer knows who they are.

## The options

All figures are calculated, for 4,096 ranks on 512 machines with 8 neighbours each. Gossip was not built.

| | Direct | Gossip, fan-out 3, a round each 100 ms |
|---|---|---|
| Hops | 1 | 7 to 9 |
| Delay before a log is trimmed | about 1 ms | 0.7 to 0.9 s, or 210 to 270 MB more log on each machine |
| Bytes that a machine receives for one checkpoint of every rank | 64 notices of about 50 bytes | at least all 32,768 marks, of 16 bytes: 520 kB |
| The same, if all ranks talk to all | 1.6 MB | 270 MB |
| Grows with the job | no | yes |

For receipts there is no contest: a step lasts 50 to 200 us, and one round of gossip is a thousand steps.

## Repair

The plan was to keep gossip as the repair path for a lost notice. It turned out to need none. A receiver has one message,
`Want`, which always carries everything: what it has received, what it will take, and what its durable checkpoint covers. A
sender whose log is filling asks again with an `Offer`. So a lost notice is repaired exactly when it starts to matter, by
the same exchange that repairs lost payloads and greets a restarted rank.

Gossip would earn its place if the tail were saved apart from the checkpoint. Ranks would then depend on each other's
checkpoints in cycles, and "all of these are stored" is the question that it is good at.
