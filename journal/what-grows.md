# What grows with the job

**Problem.** 4,096 ranks on 512 daemons took 21 s to their first step and 18 s for a round of light checkpoints, on 12 cores. Gathers and sweeps had not been simulated beyond 512 machines.

**Finding.** The start and a round cost nearly the same for each machine at any size, and one computer adds those costs up. What did grow was in a recovery: its connections, and the rules for a rack.

## Daemons on one computer

The halo benchmark with 8 KiB of state and a sleep of 2 s in each step, 8 ranks a machine, 16 racks, stores on tmpfs. One run each, after the changes below, on six cores that other work used too.

| Machines | 64 | 128 | 256 |
|---|--:|--:|--:|
| First step, s, with one sleep | 5.0 | 8.7 | 19.3 |
| CPU until then, ms a machine | 235 | 249 | 338 |
| A round, s; CPU, ms a machine | 3.7; 169 | 5.4; 178 | 10.5; 219 |
| An idle daemon, ms of CPU a second | 14 | 13 | 12 |
| Its private MiB; after a round | 3.6; 10.6 | 3.9; 8.8 | 4.5; 11.5 |
| Its sockets; descriptors | 50; 122 | 56; 128 | 65; 137 |
| A rank's private MiB | 1.45 | 1.47 | 1.58 |
| Whole again after a machine; a rack, s | 4.1; 8.4 | 5.0; 10.2 | 10.1; 33.4 |
| `status` while calm; exit after SIGTERM, s | 0.05; 0.6 | 0.08; 1.1 | 0.11; 2.8 |

CPU includes idling for as long as the phase lasts, which explains its growth. Idle daemons alone fill six cores at 512.
That size, and 1,000 daemons of 2 ranks (first step after 59 s), took steps, but could not be measured there. From 8 ranks on each of 20 machines to 64, the start's CPU grew tenfold, a round's sixfold and idling threefold.

## Detours

A sweep cannot end while a machine is silent. Every machine then found its parent slow, and went round it through a new relay every 0.6 s.
Now a detour needs an unanswered ping, and each relay is tried for longer. Pings also keep the tree's links in use, and open a spare's links to its new replica set.

    regrow-sim scale --machines 128 --ranks 2 --spares 12 --shares --readings 1 --lose one --cold-ms 2000

| Each row adds one change | On detours, with no cold paths | On detours | Peers, mean | Stall, s, mean of 5 seeds | With no readings |
|---|--:|--:|--:|--:|--:|
| before | 135 | 136 to 138 | 27.2 | 8.05 | 14.9 |
| only after a ping | 4 | 77 to 109 | 20.9 | 7.67 | 15.2 |
| warm tree | | 50 to 73 | 20.6 | 7.42 | 15.7 |
| warm new set | | 49 to 73 | 20.6 | 7.08 | 14.6 |

The last column is within the spread of its seeds. With readings the loss comes early, when many paths have never been used.

## The rules

Every daemon applies each decision on the thread that answers heartbeats. `crates/control/tests/rules/scale.rs` times them. Single runs, before and after:

| Machines, and those in a rack | 1,024 and 64 | 10,000 and 40 | 10,000 and 625 | Change |
|---|--:|--:|--:|---|
| The start, ms | 10, 7 | 465, 70 | 434, 56 | a run of ranks gets its set at once |
| A rack's loss | 142, 15 | 961, 90 | **17,700**, 331 | machines that cannot beat a kept member are not rated. The ledger's hash is the same |
| A rack joins in one batch | 185, 8 | 2,100, 59 | **28,100**, 767 | sets are mended once for all its joins |
| All exits, unchanged | 10, 11 | 912, 961 | 395, 412 | |

## Smaller things

| Change | Gain |
|---|---|
| Threads are reused between a loader's 31 questions | a daemon's CPU until the first step, by turns: 186, 151 and 189 ms, against 139, 149 and 134. That includes the next row |
| One read for a board's five flags | 24 reads a tick for 8 ranks, in place of 56. In 5 s: 148, 123 and 117 ms, against 128, 122 and 110, which is within the noise |
| A merger has state only for actual senders | 8 bytes in a rank for each other, in place of 40 (calculated) |

Not done: longer ticks for a daemon whose ranks are silent, which would make scripts wait longer for leases; and giving back what a daemon keeps after a round.

## A checkpoint and a recovery on each machine

With [own schedules](own-schedules.md) and [direct gathers](whom-a-recovery-asks.md), one rank on each machine, and ten machines in a rack:

    cargo run --release -p regrow-sim -- scale --machines 10000 --ranks 1 --racks 1000 --spares 4 \
        --lose one --model-consensus --calm-seconds 14 --seconds-a-loss 8

| On the busiest machine | 100 machines | 1,000 | 10,000 |
|---|--:|--:|--:|
| Messages for each payload, over one checkpoint | 4.96 | 5.10 | 5.39 |
| The same during the repair | 6.33 | 6.32 | 6.64 |
| Messages of gathers, and of sweeps | 4 and 18 | 4 and 19 | 4 and 19 |
| Peers during the repair | 18 | 19 | 19 |
| Seconds from the loss to full redundancy | 7.0 | 7.0 | 7.0 |
| **The simulator's** events for each machine | 3,736 | 3,665 | 3,577 |
| its CPU time for each, ms, on a busy computer | 7 | 14 | 40 |
| its memory for each, MiB | 0.49 | 0.45 | 0.89 |

So the messages and the events do not grow. A greatest of 10,000 is a little more than one of 100. The ranks read no clock, so these gathers found nothing and asked no peer.

**What had grown.** An earlier try took 10 GiB and did not finish. In a profile of 400 machines the checkers' and the programs' records were nearly all the memory, and a third was one tree for each message ever sent. That is now one map.
Half of what is left at 10,000 grows with the square of the job: about 45 bytes for each pair of ranks (calculated from the last row). Each rank's tables for all others are [some of that](#10000-simulated-machines).
The CPU time for each machine does grow. Profiles of a run of 1,000 machines and of the calm part of 4,000 were alike, with no function over 7%. That points to the computer's caches, but the roster's part in a repair was not measured apart.

### More losses than are promised

    cargo run --release -p regrow-sim --example excess_losses

96 machines in eight racks exchange a halo, with k = 3. Each row is 100 runs, and none gave a wrong answer. The same program was built against 50d663ca for rounds.

| Lost at once | Halted with rounds | With own schedules |
|---|--:|--:|
| 3 at random | 0 | 0 |
| 5 at random | 2 | 2 |
| 3 in a chain of senders, across racks | 0 | 0 |
| 5 in such a chain | 0 | 1 |

The price of own schedules is the last row. All these machines store equally fast, so the time between one's certificate and its neighbours' is short. Slow machines would lengthen it.

## 10,000 simulated machines

    cargo run --release -p regrow-sim -- scale --machines 10000 --ranks 1 --racks 250 --spares 48 \
        --model-consensus --readings 1 --calm-steps 2 --shares --lose rack,one,two

That takes 9.2 GiB, and took 13 minutes on a busy core. It ended with the right answer and every promise kept. The simulator charges nothing for CPU.

| Loss | Redundant after, s | The busiest machine's gathers | Its peers | Machines on detours |
|---|--:|--:|--:|--:|
| a rack of 41 | 3.95 | 244 kB in 360 frames | 32 | 164 |
| one | 4.00 | 114 B in 9 | 24 | 4 |
| two | 4.00 | 231 B in 18 | 28 | 0 |

Only the first loss strikes ranks that are exchanging, so the later gathers find nothing. Raft and gossip are modelled, since 10,000 ledgers would need 60 GiB.
With two ranks a machine it outgrew 20 GiB, partly because each rank still has 20 bytes for every other.
