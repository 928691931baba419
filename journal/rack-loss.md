# A large job in the simulator, and the loss of a rack

**Problem.** Seeds draw at most 20 machines. Before 512 real ones were paid for, the same code had to survive at that size,
and whatever grows with the job had to be counted.

    cargo run --release -p regrow-sim -- scale                  # 4,096 ranks on 512 machines in 16 racks lose a rack
    cargo run --release -p regrow-sim -- scale --machines 1000 --racks 32 --spares 33

That is one job, with the real engines, daemons' logic, Raft and gossip, and every checker. The first takes 3 minutes and 3 GiB on
one shared core, and the second 7 minutes and 7 GiB. The checkers had kept a number for each pair of ranks, and now keep only the
pairs that talk. `tests/sim/tests/scale.rs` runs it on 8 to 64 machines.

**Every figure here is simulated,** with one seed, at commit 6ef26b0. Each machine has 8 ranks of a 2-D halo, with a step of 0.5 s.
Checkpoints are 16 MiB every 10 s, over links of 100 MiB/s. Nothing takes CPU time, and capturing and restoring are free. Sizes
are before framing and sealing. Each figure is that of the machine on which it was greatest.

## While nothing fails

The 30 s after the first 10. The rows marked *before* are from commit 991e4de, with 32 spares at 512.

| `--machines` | 8 | 32 | 128 | 512 | 1,000 |
|---|--:|--:|--:|--:|--:|
| `--racks`, `--spares` | 8, 2 | 8, 5 | 16, 9 | 16, 34 | 32, 33 |
| Protocol bytes a payload | 99.6 | 105.6 | 106.1 | 107.4 | 108.6 |
| Messages a payload, itself included | 4.55 | 4.56 | 4.66 | 4.66 | 4.71 |
| Control bytes a second, sent and received | 3,531 | 3,293 | 2,980 | 2,988 | 3,649 |
| Control messages a second | 97 | 89 | 80 | 80 | 100 |
| Connections used, of all three kinds | 11 | 18 | 21 | 21 | 21 |
| Peers, datagrams included | 9 | 21 | 33 | 37 | 36 |
| *before* | 9 | 36 | 121 | 292 | |
| Ranks that it is a replica for | 40 | 40 | 40 | 40 | 40 |

Protocol bytes grow by 8% from 8 to 512 machines. At two steps a second they are mostly reminders, so the level says nothing of a
fast job. Only the peers were not flat: see [cold paths](cold-paths.md). CPU and memory are in [the roster's size](roster-size.md).

## While a rack is repaired

From the loss until redundancy is back.

| | 8 | 32 | 128 | 512 | 1,000 |
|---|--:|--:|--:|--:|--:|
| Machines lost | 1 | 5 | 9 | 34 | 32 |
| Checkpoints sent, MiB | 576 | 576 | 592 | 640 | 640 |
| Checkpoints received, MiB | 512 | 640 | 640 | 640 | 512 |
| Control bytes a second | 14,287 | 38,863 | 37,028 | 61,279 | 57,217 |
| *before* | 12,790 | 51,784 | 43,650 | 506,532 | |
| Peers | 9 | 32 | 53 | 126 | 129 |
| *before* | 9 | 36 | 128 | 517 | |

An ordinary round is 256 MiB each way, and one falls in this time. The busiest machine for control is a voter, whose work now
grows with the rack and not with the job.

## Each loss

All finished with the right answer, and no survivor restarted. The stall ends when each restarted rank has got as far as it was.
Without cold paths, a first loss comes just before a round would have been durable, so 10 s of it are replay, at the original pace.

| 512 machines, 16 racks, 32 spares, unless given | Lost | Verdicts | Known to all | Stall | Redundant | Most ranks on one | Replica for |
|---|--:|--:|--:|--:|--:|--:|--:|
| `--lose one,two`: the one | 1 | 1 | 3.50 s | 14.3 s | 6.7 s | 8 | 48 |
| and then two partners at once | 2 | 1 | 3.45 s | 5.4 s | 8.6 s | 8 | 48 |
| `--spares 34` | 34 | 1 | 3.50 s | 14.4 s | 7.4 s | 8 | 40 |
| `--spares 34 --state-mib 256 --link-mib-s 1000` | 34 | 1 | 3.50 s | 15.8 s | 10.4 s | 8 | 40 |
| `--spares 4 --lose leaders-rack` | 33 | 1 | 3.50 s | 16.1 s | 7.6 s | 9 | 45 |
| `--spares 0 --lose roots-rack` | 32 | 1 | 3.50 s | 15.7 s | 7.4 s | 9 | 45 |
| `--layout spare-rack --lose rack-then-one` | 32 + 1 | 2 | 3.50 s | 20.6 s | 9.1 s | 9 | 49 |
| `--layout dealt --lose rack,rack`: the second | 34 | 1 | 3.45 s | 8.1 s | 8.9 s | 9 | 45 |
| `--lose leaders-rack --cold-ms 2000` | 34 | 1 | 4.45 s | 14.7 s | 12.5 s | 9 | 45 |
| `--machines 1000 --racks 32 --spares 33` | 32 | 1 | 3.50 s | 14.3 s | 7.4 s | 8 | 40 |
| the same with `--spares 4 --lose one,two`: the one | 1 | 1 | 3.50 s | 14.3 s | 6.8 s | 8 | 48 |
| and the two | 2 | 1 | 3.45 s | 8.7 s | 8.9 s | 8 | 48 |
| the same with `--spares 4 --lose leaders-rack --cold-ms 2000` | 32 | 1 | 4.50 s | 14.7 s | 14.0 s | 9 | 45 |

## What was changed, and what was not

- **A rack took up to four verdicts.** The leader now waits up to half a second for other machines that have fallen silent too.
- **Placement and repair were left alone,** against the first guess. No survivor gains more than one rank. Four survivors get a new
  set for each machine lost, which is the least possible, and only those whose copy was on it make another.
- **Without spares, connections double,** to 49, as a lost machine's ranks go to eight machines and bring their neighbours along.
- **With four racks some vaults get half as much again** (`--machines 32 --racks 4`: 1,152 MiB for 768). A group of five then has two
  machines in one rack, and a rank's three copies must be in three.
- **A loss gives up the round under way,** so every rank in it stores its whole tails. Not calling a round while a machine is
  suspect would close only 1.4 s of that window, and was not built.
