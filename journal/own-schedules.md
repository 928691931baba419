# Own schedules: durability among neighbours

**Decision:** a checkpoint with short tails becomes durable by a rule among the machines that talk, and no longer by a [round](log-tails.md).
The rules are in `crates/protocol/src/durability`. Rounds are deleted: 6a2ff54b is the last commit that has them.

## The problem

A round is for the whole job. One slow link stopped ranks that never talk to it for 5 to 8 s, and an idle spare that lost packets stopped the job for 4 s.
On 512 machines something is always slow. A recovery also asks every machine for carried receipts: with one machine paused, an unrelated restart took 15 s.

## What a study tried first

It had its own model, in which a node was a machine, and searched 8.6 million states.

| Option | |
|---|---|
| Independent checkpoints with whole tails | Half an interval's traffic in each: 1.4 times the image at 20 s (calculated), and [175% of the payload](log-tails.md#the-race) (measured) |
| Durable once the direct receivers are stored | Wrong for ranks, since two machines can hold a long chain of them |
| No log within a machine | One rank's crash would roll its machine back |
| Hops between machines, with batches that may overlap, and tails that may go back | Its model broke both |
| **Hops between machines, one batch at a time, and a jump at a restart** | chosen |

It found that unaligned pauses cost four times as much as aligned ones, so the schedule stays as a hint.

## What had to change

The study left out ranks that crash alone or are spread over survivors, drains, archives and resumes. Each counterexample below is a deliberate bug of the model.
`a → b` means that a's checkpoint leans on b's.

| The study's rule | What breaks it | Now |
|---|---|---|
| Look along k-2 hops | k = 3. a → b → c, and a is certified. c crashes before its capture is stored, and the machines of a and b are lost. b jumps, and c lacks bytes. Rounds survive that | k-1 hops, and one hop out of the rack. No announcement need then be saved |
| A crashed rank counts as its machine | a → b → c, and all three crash. Today any number may | The daemon keeps a crashed rank's log |
| An inherited checkpoint is certified later, in its batch | A batch that is spread over survivors is on no machine. This was not modelled | A jump makes it certified. Otherwise the rank replays past it, and takes one with whole tails |
| Each machine is repaired by itself | k = 2, given the row above. a is lost, b jumps, and a is repaired. Then b is lost and c crashes | The losses count until all ranks are repaired |
| Tails never go back | It guarded the repair of single machines | Dropped. The model lets tails go back in every run, so the study's tenth bug is none here. `RepairsMachineByMachine` takes its place |
| A gather asks the lane peers of unrepaired machines | a carries a receipt to b, which saves one that depends on it. Both are lost, and only b's loggers have it | It must ask their loggers too |
| The same | b has been restarted by the time of a's gather | It must count b until a sweep |

**The price** is that a loss counts against the next for a little longer, as it does until a [sweep](../docs/architecture.md#carrying).
k machines that share no replica set may also halt the job now, even with `--receipts loggers`, where rounds survived them: a → b → c → d, with a certified, d still depositing, and the first three lost.
That needs a chain and the right moment, but `can_lose` must hold at the worst. Only whole tails, or a search with no bound on its hops, would avoid it, and that search waits for the slowest machine as a round did.
A rank that crashes and then cannot start on its machine has lost its log, and so counts as a lost machine.
A machine whose rank crashes in a closed batch begins no other batch until that rank is repaired. That last rule is argued: the search for its bug did not end in 40 s.

## When to capture

Coupled ranks must pause together. What rounds gave for nothing had to be found again, with nothing central.

| Option | |
|---|---|
| Beats on the calendar, with each interval taken from a ladder of halvings. A busy receiver follows a sender that has captured | This was the first design (50d663ca). The ladder takes up to twice as many checkpoints as a filling log needs. Machines on different rungs pause a capture's time apart for each hop, and so do those whose calendars differ. Dropped on paper, and never run in the daemon |
| The same, with neighbours adopting the shortest rung | It still rounds the interval, and needs a rule for forgetting. Not built |
| **A call, which a rank sends to its neighbours before it captures, and which they pass on** | chosen. It takes a message's time for each hop, keeps the interval exact, and reads no calendar |

A call goes only along streams that have carried something since their receivers' last checkpoints. So `MPI_Init` couples all ranks until their first, and no longer.
Calls are numbered like a Lamport clock, so that neighbours that fall due together make one. Telling them apart by their age was the first idea. It needs a slack, and a pair that
checkpoints faster than that slack would take each other's calls for echoes.

**Slow machines.** On [250 machines](where-the-time-goes.md) a deposit took 12 s at the median and over 60 s at worst. A machine that is still depositing when a call comes would capture later, by itself,
and each such pause stops the whole coupled job. So a deposit that has taken a second sends *delays* along the same streams, of a quarter of its time so far and 1 s at most. Those that captured with it make no call meanwhile,
unless a log is full. A deposit that seems stuck sends no more. This is checked in the simulator, and has not been run on real machines.

**A circular wait,** which a tester found on real jobs. A rank that was called again while it awaited its certificate kept its own batch open, and held its answer to senders that the certificate needed.
Only the timeouts ended that: a ring of ten on five machines, with `--checkpoint-every 30ms`, took 3 to 8 checkpoints in 24 s. It takes 338 to 399 now that such a rank answers at once for light tails. For heavy ones it still holds its answer.

## Heavy tails

Rounds discarded a capture rather than store [heavy tails](large-logs.md). Here waiting does as well, since a capture's tails only get shorter as its receivers capture later.
So a sender with heavy tails waits for a receiver that is silent or replaying, and then has it capture. The waits are bounded as before. Nothing is discarded.

Three things made whole logs likelier than in rounds, and were changed:

| What | Now |
|---|---|
| A crash voided its machine's closed batch, whose other members all stored whole tails | The crashed member's stored checkpoint stays in the batch, and its leanings go on counting. A crash then commutes with the notices, and the model check passes unchanged |
| The pledge was sent as the deposit began. A successor owes whatever was pledged, and pays with whole tails | It is sent once the whole batch is stored |
| A pledge then waits for its certificate as long as the slowest machine of its rack deposits | Ranks with heavy tails put their pledges off while they hear delays. That costs them up to a second of durability, and a wait for the slowest that they captured with |

**What still stands in the way.** A rank that is lost between its pledge and its certificate stores its whole log once, whatever `Limits::longest_tails` says. That time is a few round trips,
and longer while a log is full or a neighbour is being recovered. Letting such a rank lean needs two pledged checkpoints at once. A jump must then know which of them its sender's certificate saw,
and a path may visit a machine twice, so it needs a new model. Leaning only within the machine, with a decision of consensus, would save 62% of the tails of eight ranks in a tile (calculated).
A receiver that captured long before its sender, and is waiting for it, cannot capture again either. The sender then stores what lies between the two.

## The model check

`tests/model-check/src/neighbours` drives the real `Durability`, `Heir`, `Repairs`, `may_start_from` and `is_kept`. It takes as given that what is on k replicas survives,
and notices arrive at once. All ranks cut an archive at the same step, so leaning across a cut is left to the simulator.
The `LEANING` scenarios search two whole `Machine`s, with jumps. They lose every call, and a machine hears only of the rosters that restart a rank and of the latest. Without that last limit the smallest did not end in ten minutes.

    cargo test -p regrow-model-check --test own_schedules           # 15 s on eight loaded cores
    cargo run --release -p regrow-model-check OWN_SCHEDULES         # the long runs

| Job | States |
|---|--:|
| a ring of three, k = 3; two losses and a crash | 220,342 |
| a chain of four, k = 2; a loss and a crash | 99,237 |
| the same with three in a rack; three losses | 257,785 |
| the same on two machines; a loss, with ranks spread | 88,182 |
| a pair, over two checkpoints; a loss and a crash | 156,711 |
| the same with a loss, a drain, an archive and a resume | 418,937 |
| a ring of three, k = 2; three losses, which may halt | 103,727 |
| **long runs,** 224 s in all: the ring of three over two checkpoints; two losses | 1,812,539 |
| the chain on two machines, k = 3; two losses and a crash | 2,715,404 |
| the chain with three in a rack; three losses and a crash | 4,369,449 |
| the chain, k = 3; three losses and a crash | 5,145,588 |
| 16,000 random walks of four or eight ranks, with every kind of fault | 2,412,900 steps |

No rank lacked a payload, and every state could finish. Twelve deliberate bugs are caught: nine of the study's ten, and three new ones.

**A wrong guess.** At first the model let a rank that jumps keep the log that it had before the jump. That log ends where replay had got to, short of the new tail.
`IgnoresRacks` went unnoticed, which showed it.

`tests/model-check/src/peers.rs` checks the gather, with one receipt on five machines: 165,671 states, and four deliberate bugs. Six machines with k = 4 have 30,820,752. It models a design, and drives no code of the protocol.

## The simulator

    cargo run --release -p regrow-sim -- --jumps --seeds 0..100000

With rounds, a checker held every tail against what was durable. For own schedules that check was at first simply switched off, and only a later halt would have shown a wrong certificate.
The checker `leaning` now searches the paths behind each certificate, and holds each restarted rank's log against what is stored. It catches a notice that claims one hop too many, and one that ignores racks.
Its first version told every subset of a rack apart, and made the runs at scale ten times as long.

Random faults gave a jump in 29 of 22,500 seeds. `--jumps` loses some machines' certificates, and then a sender whose checkpoint has just become durable.
`tests/sim/tests/own_schedules.rs` tells a jump as a story, and also a slow receiver, and a quiet rank beside busy ones.

The figures below are from 50d663ca, where `--own-schedules` chose between the two designs.

More losses than are promised (`--massacre --seeds 0..6000`) never gave a wrong answer:

| | Runs in which k to k+2 machines died at once | Runs that halted, or had no daemon left | |
|---|--:|--:|--:|
| rounds | 4,720 | 4,088 | 86.6% |
| own schedules | 4,625 | 4,039 | 87.3% |

These jobs are small, so most such losses take a replica set with them. A large job that loses k neighbours may show a greater difference.

The busiest machine's messages for each payload, with one rank on each machine and ten machines in a rack:

    regrow-sim scale --machines 1000 --ranks 1 --racks 100 --spares 4 --lose one --model-consensus --calm-seconds 24 --own-schedules

| Machines | Calm | With rounds | During a repair | With rounds | Peers |
|--:|--:|--:|--:|--:|--:|
| 100 | 5.27 | 4.25 | 6.78 | 5.33 | 18 |
| 1,000 | 5.29 | 4.44 | 6.05 | 5.13 | 18 |
| 4,000 | 5.48 | | 5.97 | | 19 |

A run of 10,000 machines took 10 GiB, and was stopped after nine minutes, before its repair had ended. The notices grow with the size of a rack, since a counter goes up once for each of its machines.
The restarted rank had replayed after 8.0 to 8.2 s, against 7.2 s with rounds. The cause was not looked for.

## In the daemon

A crashed rank's daemon keeps only what the checkpoints that its successor may start from leave out, which is nearly always nothing. Otherwise the old log's memory stays until the successor has started,
or is repaired if it may jump. The budgets see that memory as taken. A worker checks the kept bytes against the checkpoint's digest first, since a rank may write over its log as it dies.

Two groups of five machines that never exchange a message, with logs of 256 MiB, on a loaded computer. Each figure is the longest pause of any rank in one run:

| What befalls one machine of group A | A | B |
|---|--:|--:|
| nothing | 0.11 s | 0.07 s |
| silent for 2 s, eight times | 2.06 | 0.13 |
| silent, and replaced | 6.19 | 0.10 |
| killed, and replaced | 3.58 | 0.07 |
| loses 5% of its packets | 1.48 | 0.06 |

B took three checkpoints in 35 s beside a quiet A, and three beside a busy one.

## Where it is in the code

As of 0.3.0. [The manual](../docs/architecture.md) has the short form.

1. A rank needs a checkpoint when its interval has passed (`job/src/tuning.rs`), when a sender's log is filling (`node/src/log`), or when receipts have piled up.
   It calls the ranks that it has talked to since its last. Those that join pass the call on before they capture, so coupled ranks pause together, and strangers never hear of it (`machine/hosted_rank/calling.rs`).
   One that is still storing its last checkpoint delays the next call in the same way.
2. In its next MPI call, or use of a file or clock, the rank syncs what it has written, parks its threads, and copies itself into *staging* memory (`snapshot::capture`, `node/src/staging`).
   It also judges whether that can be restored. Archives, moves, `regrow kill` and a resume all go by this *verdict*, which is stored with the checkpoint (`machine/verdict.rs`).
3. The daemon tells the rank's senders what the capture contains, and hears the same from its receivers (`machine/hosted_rank/leaning.rs`). It adds what little of the log they still need (`node/src/checkpoint.rs`).
   The checkpoint is held like a send, since it depends on receipts too.
4. `CheckpointReplicator` deposits shares or whole copies in vaults, and tries another vault if one is slow.
   One thread compresses, codes, encrypts and sends each stripe while it is in its cache (`vault/src/pass.rs`). A vault receives a block into the page where it stays (`vault/src/pool.rs`),
   or writes it to its store if memory is short. It is not sent blocks that its earlier copy has, and so a longer tail goes without the image (`vault/src/unchanged.rs`).
5. Machines tell their senders how many hops of what they lean on are stored. A batch is certified once that is k-1 hops and its whole rack (`protocol/src/durability`), and each certificate on k replicas makes a `DurableCheckpoint`.
   Only that type lets `Incoming::cover` tell senders what they may free (`check_and_trim` in `machine/outgoing.rs`), and `ReceiptReplicator::trim` drop receipts.

Consensus has no part in this. For a receiver that is slow or lost, the sender stores its whole tail, and leans on it no more. If that tail is large, it first waits longer, and has the receiver capture (`machine/hosted_rank/patience.rs`).
