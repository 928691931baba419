# Where the time goes

## The questions that one computer cannot answer

1. On as many machines as can be had, how far is the main job from the least time that the hardware allows, and is the rest work, a tail or waiting?
   On one computer the machines share cores, a round trip takes microseconds, and 2,000 ranks cannot have a core each.
2. On nine machines with ranks of 1 GiB, a checkpoint lost about 22 s where Regrow reckoned 4, and the pace fell a minute before it. Neither shows over loopback. What takes the cores?
3. Do own schedules hold at the brief's shape, 4,096 ranks on 512 machines, through a slow machine, one loss, two, a rack and a loss during a recovery? And does an all-to-all on 256 now finish?
   On one computer that many daemons need a longer failure timeout, and no packet is lost. One core a machine is enough to answer it.
4. Does what protection costs stay flat from 9 to 64 and 256 machines, with own schedules? Ranks that talk pause together and wait for the slowest link among them, and only separate machines have links of their own.
   Two ranks on two cores a machine are the least that has both kinds of neighbour, and lets MPICH spin.

## The instruments

`bench/programs/phases.c` times each MPI call of each rank by the cycle counter, under any MPI. `bench/gauges.py` reads each machine's cores, disk and daemon twice a second,
and first measures its link while all others do. `bench/phases.py` makes the figures below from those.

    bench/scale pack KIT addresses.txt --machines 250 --rack 25 --state 256 --steps estuary=1500 --gap 50
    KIT/scripts/scale run ADDRESS estuary-off estuary-loss estuary-mpich

## 2,000 ranks on 250 machines, at 50d663ca

**This is half of the main job's size,** since no more than 2,048 cores could be had. The machines were virtual, with 8 cores each, and their traffic went through a tunnel on those cores.
The program is the uneven coastal code `estuary`, with 256 MiB a rank, timers, and a reduction in every fifth of 1,500 steps. Settings were the defaults, and one machine fell silent at 50 s.
Each column is one run, and all three gave the same answer. Figures with strokes are those of half of the machines, of 90%, and of the last.

| | The limit | MPICH, no loss | Protection off, no loss | **Regrow, one loss** |
|---|--:|--:|--:|--:|
| **Seconds to the last step** | 15, or 18 with a loss | 72.1 | 68.5 | **124.5** |
| Over the limit | | 4.9 | 4.7 | **6.9** |
| Over MPICH | | | 0.95 | **1.73** |
| `MPI_Init` has returned, s | | 10.5 / 10.5 / 10.5 | 0.4 / 0.5 / 0.7 | 1.0 / 1.0 / 1.1 |
| The first step begins | 2 | 12.3 / 12.3 / 12.3 | 2.3 / 2.3 / 2.4 | 3.1 / 3.1 / 3.1 |
| The first checkpoint is captured | | | | 30.9 / 31.4 / 35.4 |
| and sent, 1.1 GiB a machine | 9 s later at the median | | | 42.9 / 47.4 / not by the loss |
| The loss is declared; caught up; redundant | 53.4 | | | 53.4; 55.6; 65.5 |
| The last step ends | | 72.1 / 72.1 / 72.1 | 68.4 / 68.4 / 68.5 | 124.5 / 124.5 / 124.5 |
| The daemons have exited | | 72.5 / 72.6 / 73.3 | 76.3 / 76.4 / 76.6 | 142.5 / 142.8 / 143.3 |
| A step, typical; slowest 1%, ms | 8.4 | 10.5; 250 | 13.3; 264 | 16.5; 680 |
| **Ranks:** computing | | 0.6% | 0.7% | 0.4% |
| posting sends and receives | | 0.4% | 0.4% | 0.2% |
| waiting for neighbours | | 26.3% | 27.2% | 22.9% |
| waiting in the reduction | | 72.7% | 71.7% | 76.5% |
| of all that, paused for captures; held for receipts | | | | 0.9%; 0.2% |
| **Cores:** ranks, with their spinning | | 93.9% | 11.2% | 7.5% |
| the daemon | | | 0.5% | 3.7% |
| the tunnel and the rest of the kernel | | 2.3% | 4.1% | 6.5% |
| waiting for the disk | | 0 | 0 | 0.4% |
| idle | | 0.1% | 72.7% | 69.1% |
| stolen by the host | | 3.9% | 11.6% | 12.7% |

The exit includes the instrument's own report, some megabytes that rank 0 gathers and prints, so the runs are compared at their last steps.

**The limit** comes from the slowest machine, since a coupled job goes at its pace. Round trips took 2.4 / 4.7 / 11.2 ms, and a step's computing 0.2 / 0.3 / 0.6 ms. A step needs one trip one way,
and a reduction two, which makes 5.6 + 0.6 + 11.2 / 5 = 8.4 ms. Filling the memory takes 2 s, and a loss at least the failure timeout. If every machine were as good as the median, a step would need 1.9 ms.
A link took in 130 / 54 / 16 MB a second while all were in use.

**The machines mostly waited,** under every runtime. The last ones were last because their host withheld their cores: the ranks that waited least for the reduction were on machines that lost 40 to 60% of their time to it.
The four machines with the longest pauses for a capture, 3.1 to 4.7 s against a median of 1.1, lost 50 to 61%. Regrow named all four as slow.
The steps have no tail of their own, because the reduction makes all finish together.

**What Regrow added to MPICH's 60 s of steps was 61 s,** and the loss was the least of it:

| | Seconds | How we know |
|---|--:|---|
| The loss | 6 | from the silence until the ranks had caught up |
| Protection in steps with no checkpoint under way | 21 | 18 steps a second in the first 27 s, against 25 |
| Checkpoints and the repair | 34 | the rest. While the first was sent, the pace was 7 steps a second |

- **Deposits filled the links, and halos queued behind them.** Meanwhile 61% of the cores were idle, and the daemons used 7%.
- **A round lasts as long as its slowest machine.** The slowest link would need over a minute for what the median sends in 9 s. The first round was still open at the loss, which gave it up, and ranks captured two to five times in two minutes.
- **The interval ignored that.** It is the shortest that any machine asks for. One put a checkpoint's cost at 0.5 s and asked for 30 s, where another measured 14 s.
- Sleeping costs more here than on real hardware: a core that goes idle is given to another tenant, and the stolen share tripled against MPICH, which spins. That was not tried apart.

So the work is to change how machines coordinate: [own schedules](own-schedules.md), deposits that yield the link to messages, and an interval that follows the job's cost and not the luckiest machine's.

**What went wrong in measuring.** The first try had 4,000 steps, sized from 8 ms a step on 64 machines. At 41 ms it ran into its time limit, and ranks report only at their end.
Five steps in about 200 ms looked like TCP's least retransmission timeout, but the longest steps are spread evenly from 180 to 470 ms, with no cluster there.

## Nine machines with ranks of 1 GiB, at 50d663ca

The halo benchmark ran with six ranks of noise on each machine of 8 cores, until a limit of 280 s, so it printed no answer. A link took in about 190 MB a second.

| Seconds | Steps a second | Busy cores | The daemon's | |
|---|---|--:|--:|---|
| 0 to 30 | 110, 110, 140 | 3.4 | 0.9 | staging is warmed. A first touch of memory took up to 3 s a GiB |
| 30 to 80 | 130 to 190 | 2.8 | 0.2 | |
| 80 to 130 | 110, 30, 40, 100, 140 | 2.9 | 0.8 | a pause of 0.55 s, and then 7.5 GB leave each machine, which the link needs 40 s for |
| 130 to 280 | 110 to 200 | 2.7 | 0.3 | nothing of Regrow's happens |

The checkpoint lost about 22 s with five of eight cores idle, so the cause is the link's queue, and not the processor. The pace also wanders by a third with nothing under way,
which is enough to explain a fall a minute before a checkpoint.

## Nine machines after own schedules and paced deposits

`estuary` ran with 72 ranks of 256 MiB for 15,000 steps, with default settings, and Regrow lost a machine at 40 s. Times are from the start to the exit. Every answer was MPICH's.

| Build | Round trip, ms | MPICH, s | Regrow, s | Ratio | Stall | Redundancy is back after | Durable checkpoints |
|---|--:|--:|--:|--:|--:|--:|--:|
| 25ebe942 | 1.4 | 110.6 | 81.3 | 0.74 | 10.4 | **not in 37 s** | **0 on most machines** |
| e3ebe555 | 1.9 | 166.3 | **not ended after 215** | | | | |
| a868dd03 | 1.4 | 98.2 and 128.5 | 85.3 | 0.87 and 0.66 | 10.9 | 10.3 | 3 |
| a868dd03, with delay and jitter added | 4.7 | 152.1 | 124.4 and 113.4 | 0.82 and 0.75 | 13.0 and 10.0 | 11.8 and 9.1 | 5 and 3 |

- **The first row found a fault that loopback had hidden.** The throttle took the network's own jitter for its queue, and held one machine's deposit to 20 MB a second and all repairs to 37, on links of 170. Deposits now have a floor, and repairs no limit.
- **The second row is not explained.** The machines were given back before that run's record was read. Its build lacked the fix for a circular wait between batches, and three later runs did not repeat it.
- With protection off the first row took 56.2 s, or 0.51 of MPICH's time. What stands between that and Regrow's is the stall of 10 s, and 5 to 7 s at each checkpoint, in which deposits still fill the link.

The run on 250 machines has not been repeated with these changes.

## 4,320 ranks on 240 machines

    bench/scale pack KIT addresses.txt --machines 240 --rack 8 --ranks 18 --state 2 --steps calm=400 --steps brief=1100 --gap 35
    KIT/scripts/scale run ADDRESS calm-off calm-on brief

**This has the main job's ranks, on an eighteenth of its cores.** Each virtual machine had one core, which also ran its tunnel, and a link took in 75 MB a second at the median and 14 at worst. So it shows what grows with the job, and not what a step costs.
The program is the halo benchmark with next to no computing. MPICH spins, so it was not run. Each column is one run, of eabd8d7e.

| | Protection off, 32 MiB | On, 2 MiB | On, 2 MiB, through every fault |
|---|--:|--:|--:|
| Steps | 400 | 400 | 1,100 |
| Seconds; the limit | 26; 2.2 | 70; 2.2 | 221; 20 |
| The first step begins | 5.6 / 5.7 / 5.8 | 3.2 | 2.6 / 2.7 / 3.0 |
| The first checkpoint is captured; sent | | | 7.4 / 8.2 / 9.7; 16.2 / 27.4 / 31.2 |
| The last step ends | 31.9 / 32.0 / 32.2 | | 223.8 / 223.9 / 224.2 |
| A step, typical; slowest 1%, ms | 45; 585 | 72; 2,309 | 67; 1,700 |
| Checkpoints | | 4 | 22 |
| Ranks wait for neighbours; in the reduction | 85%; 13% | | 88%; 11% |
| Cores: ranks; daemon; tunnel and kernel; stolen; idle | 18; 5; 32; 10; 36% | | 7; 13; 31; 11; 39% |

The limit counts 5.6 ms for a step, which is the slowest round trip, and 3.4 s for each of four stalls. It leaves out the cores' own work, which was 24 ms of a step with protection off. The ranks that others waited for were on machines that lost 16 to 44% of their core to its host.

**The answer was right, and no survivor restarted.** One machine first ran at half speed for 20 s.

| Silent | Declared lost | Restored | Caught up | Stall |
|---|--:|--:|--:|--:|
| one machine | 3.4 | 5.1 | 10.9 | 7.3 |
| two | 4.1 | 5.2 | 13.7 | 16.5 |
| a rack of eight | 3.5 | 5.8 | 27.5 | 28.0 |
| one, and another 5 s later | 3.4, 3.5 | 4.1, 5.6 | 7.4 after the second | 15.8 |

A stall is the longest time for ten steps. Ranks that are lost together replay over the same slow network, and so no quicker than they first ran.

- **The job checkpointed four times as often as its machines wanted.** [That is mended](choosing-the-interval.md#the-shortest-of-240).
- With ranks of 32 MiB, no checkpoint became durable in 55 s, and the job made 80 steps. The median machine sent 60 MiB for each rank, where shares need 45, probably to stand in for late vaults. The slowest link needs 80 s for that.
- The all-to-all that [once made the network sick](scale.md#a-sick-network) now finished on 256 machines with 2,048 ranks: 0.8 s for blocks of 64 B, and 7.1 s for 1 KiB. No machine was lost.

**500 machines did not start,** in two tries of 70 s, and more could not be had. The network made its links on demand, and its own monitor named four machines that most others could not reach, a first voter among them.
A job with no shared directory waits for every founder. That is the likely cause, but the records did not say who was missing. The console said nothing at all, which is mended.

### The same at 08924231

With 3,000 steps, the answer was again right, and no survivor restarted. The steps took 349 s, with 15 checkpoints. A typical step took 54 ms, and the slowest 1% took 1.04 s.
The stalls were 9.1 s for one machine, 12.6 for two, 24.5 for the rack, and 22.0 for a loss during a recovery. The lost ranks had caught up after 11.1, 11.6, 22.1 and 21.4 s.
The trial's report gave the two 24.5 s as well, because the rack's stall began within their turn. `regrow status` took 1.1 s, and 6.0 at worst.

On machines of two cores a step took 18 ms, and the stall for one loss was 8.8 s. That job had been sized for one core, and ended before its second fault.

## 9, 64 and 256 machines

    bench/scale pack KIT addresses.txt --machines 64 --rack 8 --ranks 2 --state 256 --steps estuary=4500
    KIT/scripts/scale run ADDRESS estuary-off estuary-on estuary-mpich

Each virtual machine had two cores, for two ranks and its tunnel. Nothing failed, and every run that ended gave the same answer. The builds differ only in what these runs do not reach: short memory, replay, files and Fortran.
Figures with strokes are those of half of the machines, of 90%, and of the last. A cell with two figures has two runs.

| | 9 machines | 64 | 256 |
|---|--:|--:|--:|
| Build | dcfbaf2f | 55641c5a | 08924231 |
| Steps | 30,000; 45,000 | 4,500 | 1,800 |
| Round trip, ms | 2.1 / 3.6 / 3.6; 1.0 / 1.1 / 1.1 | 2.6 / 5.0 / 11.8 | 1.7 / 3.2 / 9.4 |
| Seconds to take in 100 MB | 0.8 / 1.0 / 1.0; 0.5 / 0.7 / 0.7 | 0.8 / 2.0 / 2.6 | 1.1 / 1.9 / 8.4 |
| The limit, s | 83; 47 | 43 | 14 |
| MPICH, s to the last step | not ended in 190; 361.3 | 118.5 | 57.8, of which 11.5 in `MPI_Init` |
| Protection off | 122.8; 141.0 | 138.5; 153.6 | 43.9 |
| **Protection on** | 125.8; 177.7 | 161.7; 177.5 | 53.6 |
| Over protection off | 1.02; 1.26 | 1.17; 1.16 | 1.22 |
| The usual pace, likewise | 1.00; 1.24 | 1.04; 1.05 | 0.99 |
| Checkpoints | 2; 3 | 3; 3 | 2 |
| Seconds beyond the usual pace, for each | 1.6; 2.0 | 5.8; 5.3 | 3.3 |
| A step with protection, typical and slowest 1%, ms | 2.6, 24; 2.5, 21 | 13.7, 317; 15.4, 338 | 8.4, 199 |
| Ranks compute; wait for neighbours; reduce | 5%, 65%, 27% | 1%, 42%, 56% | 1%, 35%, 63% |
| Cores: ranks; daemon; tunnel; stolen; idle | 22, 2, 20, 6, 50% | 9, 4, 12, 13, 62% | 11, 6, 19, 7, 57% |
| Stolen under MPICH, which spins | 7% | 6% | 5% |

The limit is counted as [above](#2000-ranks-on-250-machines-at-50d663ca), from the slowest round trip and the slowest machine's computing. All machines end within a second of each other.

- **The steps between checkpoints cost the same with and without protection at every size.** The 1.24 on nine is probably the network, whose pace fell from each run to the next that hour.
- **What grows is a checkpoint's cost,** from 2 s to between 3 and 6. Ranks pause for only 1 s in all. The rest is steps that wait behind deposits, for the slowest of more links. A new job checkpoints after 10 s and then about once a minute, so short runs pay most.
- **The lead over MPICH is gone from 64 machines on, with protection off too.** There a few stalls of 0.2 to 0.3 s make most of the time, under both runtimes. On the 64, hosts withheld twice as much from cores that sleep as from cores that spin. Whether spinning would win that back was not tried.
- With one loss, the nine took 218.5 s, or 0.60 of MPICH's time with none. The stall was 11.0 s.

**What went wrong in measuring.** The first runs on 64 had 18,000 steps. Protection off took 21 ms for each, and the protected run 30, until a limit of 480 s ended it. Meanwhile the stolen share of the cores had doubled,
and the unprotected run had itself slowed from 55 steps a second to 35. So the runs were made shorter, and put in the order off, on, MPICH, on, off. A kit's job starts only once, and a second try without packing anew just waited.

## Twenty ranks on one computer

    bench/same-cores build losses --seconds 90 --turns 1 --touch-memory

The two builds ran by turns on a quiet computer, each beside Open MPI.

| Build | Time over Open MPI's | The same for the 99th percentile of steps | Checkpoints |
|---|---|---|--:|
| f203bcb8, the last release | 1.18, 1.18, 1.17 | 2.14, 1.94, 1.87 | 3 |
| 961ae0e8 | 1.09, 1.15, 1.19 | 2.04, 2.18, 2.21 | 6 |
| f203bcb8, on another computer | 1.23, 1.21, 1.15 | 2.24, 2.15, 1.88 | 3 |
| 268f84d9, by turns with that | 1.09, 1.15, 1.09 | 1.82, 1.92, 1.59 | 6 |

**961ae0e8 was no clear gain. 268f84d9 won each turn, but the ranges touch.** Between the two, ranks got [cores to return to](full-cores.md). By other runs' figures, six checkpoints on full cores cost about 6 s and the stall about 11, which is all of the 7 to 16 s by which Regrow was behind.
So three things stand in the way: a [checkpoint](one-pass.md#a-whole-job) still takes 0.7 s of the ranks' cores, replay takes 0.76 of the first run, and [steps](short-path.md) are no quicker than Open MPI's.
To reach 0.8, the steps alone would have to be well below that.

### The least that one loss can cost

This is *calculated*, as the mean over all moments of the loss. A loss costs 3.45 s of detection, 0.5 s for the restore and for repairs beside the replay, and a part of the work since the last checkpoint.

| Seconds added to a run of | 90 s | 150 s |
|---|--:|--:|
| Checkpoints of 1.05, 0.85 and then 0.72 s, [a replay of 0.76](replay.md#how-far-replay-is-from-its-limit), and [the interval as it is chosen](choosing-the-interval.md#the-rules-as-built) | 17.0 | 19.9 |
| The same at the best fixed interval, of 14 and 18 s | 14.4 | 17.2 |
| The limits: [checkpoints of 0.34 s](cost-on-full-cores.md#the-limit), a replay of 0.55, which is the program's arithmetic, and 3 s of detection alone | 8.8 | 10.5 |

**So even at every limit a run of 150 s takes 1.07 of its own steps, and the target of 0.95 needs steps that take 0.88 of Open MPI's.** As it is, they would have to take 0.82.
The rule for the interval is under 3 s from the best. It does not know that exactly one loss will come, and to tell it so would only fit it to this benchmark.

**The row `losses` was tried again with three sizes, and gave no ratio.** With 256 and 32 MiB the host was busy, Open MPI itself took 1.3 and 1.8 times its usual time, and a limit on the whole command ended Regrow's runs.
With `--state 1024 --seconds 60` the host was quiet. Open MPI took 57 s, and **Regrow had not ended after about 115.** Its record was not kept, so it is not known whether that was slowness or a hang.
The likely cause is that such ranks' shares [do not all fit in memory](cost-on-full-cores.md#every-target-and-what-stops-it), and that five stores share one disk. That build also had a fault, since mended, by which ranks stopped returning to their cores. The target there is 1.10.

**It was slowness.** At 268f84d9 that row ended with the right answer after 134.9 s, against 62.7: 110 s of steps, 25 s at the start and the exit, and no checkpoint that every survivor had made durable.
That ratio of 2.15 is worse than the 1.6 to 1.8 that the last release had in other runs, though the two were not run by turns. [Its time went to the one disk](large-ranks.md). With `--state 32` the ratio was 1.04, where that release had 1.8 to 1.9.
