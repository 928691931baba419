# The short path, and its tail

**Decision:** a short message takes a straight way through each layer, wherever nothing has to be decided, and nobody waits for a cache line that could have been fetched before.
A rank [summarizes](#a-daemon-that-read-every-receipt) what its daemon would have to decode, and [goes back to its core](#two-ranks-on-one-core) when the scheduler has put it on another's.

## The problem

Within a machine, 8 bytes took 2.5 to 5.6 times as long as under Open MPI. A halo of 24 ranks on one machine took 1.65 times as long as under MPICH, though its median step took only 1.16.

Earlier work judged changes by whole steps, in which equal runs differ by 10 us, and found that most gained nothing. Here each rank timed each part of each step by the cycle counter.
The median of a part repeats to about 0.5 us, and the slow steps can be sorted by their excess and by who caused it. Instructions were counted by single-stepping a rank.
*Busy* figures are from eight cores of a virtual Zen 5 whose other cores were overloaded. *Quiet* ones are from a virtual EPYC with 32 idle cores, and without AVX-512.

## The limit

A bare cache line takes 236 ns between distant cores, and 308 with a separate position. Open MPI takes 380 to 400 there, and 165 between near ones. A log adds one copy and a sum at each end, about 25 ns for 8 bytes (calculated).
In a halo of 944 bytes MPICH spends 13 to 15 us of a step outside the program's work. The log's copy and two sums would add 1.5.

## The straight way

| Change | Alone |
|---|---|
| The crate `crc` folds short runs itself. `crc_fast` spent most of its time before the first byte | 10 ns for 8 bytes against 32, and 50 for 972 against 100. From 4 KiB the library is as quick |
| Each call asked again for the library's stack by an exchange, which failed, and was a fence all the same | not timed apart |
| A cleared piece skips the backlog, and shares one publication with its carried frame. A whole message is bound in one step | 6,350 instructions for a send and a receive became 4,510. Open MPI has 1,330 |
| No fence after the ring's stores | see below |
| The sender takes the ring's next lines a message ahead, by `prefetchw` | see below |
| The receiver fetches the mail of all its rings at once | see below |

| Busy, two runs | Median step less the work, 8 ranks, us | 8 B one way, ns |
|---|---|---|
| before | 26.4, 35.7 | 818, 913 |
| all but the last three | 20.2, 28.8 | 769, 716 |
| all but the missing fence | 15.1, 19.0 | |
| all but the sender's prefetch | 17.6, 18.7 | |
| all but the receiver's | 17.2, 27.9 | |
| **all** | **16.0, 18.5** | **551, 430** |
| MPICH; Open MPI | 12.7, 15.3 | 404, 377 |

So the three together count, and none is established alone in the halo. The first profile gave the fences and the lines that they waited for 4 us of a step, more than all the matching.

**The fence** let a sender see a receiver that was going to sleep. The claim at the outlet is an exchange already, and comes before the stores, so it now serves for both: a receiver that finds a claim
which has not been shipped sleeps for only 200 us. Loom checks that. `membarrier` in the sleeper would interrupt every rank of the machine at each sleep, and was not built.

**What stands in the way** is that nothing stands out. Of the 3,270 instructions between one message's arrival and the next one's leaving, no function has 200.
The change of stack with its wiping takes 350, which replay needs. Checks of bounds and overflow are everywhere, and stay. `mpi_f08` adds 450 for its descriptors.

### Carrying

With 20 ranks on five machines, quiet, the median step took 169 us, 163 with protection off, and 161 without its one reading of the clock. So carrying is now most of what protection costs a step.
A rank decodes about 160 entries in a step. By themselves and with warm caches they take 2.9 us, and among 256 ranks with 8 on a machine, whose tables leave the cache, 13.
Quicker varints, no `drain` and no `extend` changed none of that. The time goes to three cache misses for each origin: its row, its bytes and its holders.

## Where the slow steps come from

These are microseconds that steps of each excess added to the mean, in quiet runs of 22,000 steps, before the next two changes.

| 24 ranks on one machine | Median | Mean | 150 to 400 us more | 400 to 1,500 | Over that |
|---|--:|--:|--:|--:|--:|
| MPICH | 138 | 144 | 0.6 | 0.1 | 0.2 |
| protection off | 140 | 151 | | | |
| Regrow, before the straight way | 160 | 250 | 47.6 | 8.1 | 31.5 |
| the same, bound | 154 | 206 | 2.2 | 3.3 | 44.7 |
| with the straight way | 153 | 248 | 56.0 | 8.4 | 30.6 |

The guess had been new pages for the log. They are about 5 us of that.

### A daemon that read every receipt

Within one machine no [carried](carrying.md) receipt becomes safe before the daemon has saved it. So each rank keeps every other's reading of the clock in each step, and the daemon decoded 24 times 24 entries a step.
The daemons took a quarter of a core from the ranks.

| Option | Verdict |
|---|---|
| Decode faster | not built. It would save a third |
| One table for the machine, so that a receipt is kept once | not built. It would also save the ranks their 11 us a step, and is what a machine of 128 ranks needs. It changes what a daemon must send its loggers |
| **The rank writes one entry for each origin after each 8 KiB that is still unsafe** | chosen. The protocol is as it was, and a damaged summary costs only time |

With 8 ranks, busy, the daemon's samples fell from 1,964 to 1,685, and decoding left the profile. The rest grows with the square too, since each rank's list still goes to each of its loggers.

### Two ranks on one core

The steps of twice the usual length were gone when ranks were bound, and remained when the daemon's work was cut to 3 ms a tick. A rank that waits behind the daemon is moved to a neighbour's core,
and the two stay there for about 20 ms while the first core is idle. MPICH has no daemon to start that.

| Option | Verdict |
|---|---|
| Bind by default | not built. It takes OpenMP's cores, and changes what a program sees |
| Go back to where the rank had been for 100 ms | [failed before](steady-step.md#what-gained-nothing): two ranks could both call one core theirs |
| **Go back only after a move, and only if the new core is in use three times in a row. Undo that once if it is no better** | chosen. The rank is bound only on its way |

| Busy, 8 ranks, two runs by turns | Steps with 150 to 400 us more, of 10,000 | Mean step, us |
|---|---|---|
| one machine, before | 724, 1,398 | 172, 172 |
| after | 118, 552 | 155, 166 |
| four machines, before | 412, 646 | 208, 199 |
| after | 297, 208 | 179, 196 |

### New pages

| us for each MiB of a shared file | Small pages, however they are asked for | Huge, 2 MiB at a time | 8 MiB | 64 MiB | Private huge pages |
|---|--:|--:|--:|--:|--:|
| busy, one process | 620 to 900 | 180 to 1,090 | 140 to 190 | 64 to 105 | 31 |
| quiet, 24 at once | 990 to 1,230 | 470 to 490 | 450 to 510 | 450 to 540 | 450 to 550 |

When all ranks clear their batches together, memory's bandwidth is the limit, and the halo's 7.8 KB cost 3.4 us a step while its log grows. The batches took about 5. One at a time they would be quicker, but each would stop all.
So [the batches](log-growth.md) stay. Stalls of 0.2 s come where the host of a virtual machine has to supply the pages. A trimmed log takes no fault: its pages stay mapped, and the latest that was freed is used first.

## Whole runs

    bench/same-cores build one-machine named latency --seconds 2.5 --turns 1

The builds ran by turns on one quiet computer, whose host kept the cores waiting for about 1 s in each minute. The later one has other work too, such as datagrams and own schedules.

| Over the peer | 50d663ca | 0f6c5131 | Target |
|---|---|---|--:|
| `latency`, us | 1.15, 1.56, 1.18 | 0.86, 0.51, 0.53 | |
| the same as a ratio, which the peer's placement decides | 7.2, 3.6, 6.2 | 1.8, 3.0, 1.2 | 1.4 |
| `one-machine` | 1.73, 1.55, 1.74 | 1.58, 1.42, 1.49 | 1.10 |
| its 99th percentile | 7.7, 4.5, 7.0 | 5.5, 3.4, 3.1 | |
| `named` | 0.94, 1.12, 1.12 | **1.20, 1.17, 1.12** | 0.83 |
| its 99th percentile | 1.3, 2.8, 2.4 | 2.6, 2.6, 3.4 | 1.2 |

**Every target is missed, and `named` is no quicker, or slower.** With only the straight way, on another computer, it took 0.99, 1.00 and 1.09 against 0.97, 1.06 and 1.09. The cause was not found.
It does not show with 8 ranks as four machines on eight busy cores, and the daemons use no more time than before. In three turns there, the median step took 162 to 164 us at 50d663ca, 155 to 158 with this entry's changes, and 145 to 149 with datagrams too.
The mean steps took 244, 172 and 172 us at first, and 161, 174 and 156 at last.

**Going back mends only a part.** In one run of 24 ranks, steps of twice the length still added 36 us to a mean of 257. Bound, they added 4 to a mean of 205. Stalls of over 1.5 ms added 30 in both,
so the daemon's work for each tick is still long. Each rank [now has a core of its own](full-cores.md). One table of receipts for a machine is left to try.

## Polls and choices

- **`testall` is bound by the kernel.** Its receipt is made when the last message has come, and no send may precede its saving. That takes each rank two more writes and reads as an asker, and two as a logger, about 45 us by TCP (calculated).
  So the limit is about 1.27 of protection off. One ask for a whole machine would take a quarter of those, but needs the shared table above.
  Asking before the program computes, and not at its next send, would hide perhaps 20 us. That needs a hold with no send behind it, which the simulator does not make. Not built.
- **A poll that finds nothing could be forecast,** since MPI always allows that answer, and replay would never wait in it. That would spare NWChem half of its holds. Not built: a successor would miss until the forecast had run out.
- **FVCOM's 10 to 13%** is the time for which `MPI_Waitany` held out for its forecast. The program needs all those messages before it goes on, so that is probably time that it would have waited anyway. It was not run again.

## Unexpected messages

They still have no bound behind a wildcard, or from a sender whose log is full. In both cases the rank must get past them to go on. A bound therefore needs their payloads to stay with the sender or go to a disk, and checkpoints to follow them there.
