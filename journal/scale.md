# Hundreds of real machines

**Problem.** Nothing had run on more than 16 real machines, and several things were known to grow with the job.
This is what happened on the way to 512, on virtual machines of one core. [The results](#results) are at the end.

| Bottleneck that size exposed | Where it is told |
|---|---|
| `status` and the console called every machine, and each sent a whole view | [relays](relays.md) |
| every decision copied the roster in every daemon | [the roster's size](roster-size.md) |
| gossip spoke to hundreds of peers, over paths whose first packet is slow | [cold paths](cold-paths.md) |
| each stream had a page, a window and a place in every scan | [thousands of peers](many-peers.md) |
| loggers' buffers doubled, and had no bound | [logger saturation](logger-saturation.md) |
| sockets' queues held a second copy of the log | [log blow-up](log-blow-up.md) |
| receipts had writes of their own; bad links fed on themselves; a machine that kept failing kept getting ranks | below |

## How to compare sizes

The machines differ by a factor of two, so the busiest of 512 would look worse than the busiest of 8 with no cause. So the small size is
64 jobs side by side on the same machines. A larger yardstick is also slower, and gives each machine eight neighbours in place of two.
`paced.c` takes both differences out, or nearly: the large job still ran 20% slower, which counts against it in every cost for each message.

The reference for 4,096 ranks would need all their state, 64 GiB. But a cell that the cursor does not come round to again is only ever added to a
sum, so `sequential.c` keeps none of those. It agrees with MPICH on 6 and 16 ranks, also where the cursor wraps.

## Receipts on one core

At 32 machines protection doubled the time, against 1.25 at 8. A daemon that shares its core sleeps between steps, and before sleeping
it wrote out whatever [lingered](forecast-clock.md#what-it-still-costs). Each such write costs the tunnel's work, on that same core.
Now frames linger through a sleep, for a sixteenth of the clock's slack.

| 32 machines, `named` | ms a step | Over protection off | Daemon's us a message |
|---|--:|--:|--:|
| protection off | 4.6, 4.9, 4.5 | | |
| before, slack of 100 ms; one checkpoint | 9.5 | 2.04 | 26 |
| after (eb12d0c), 100 ms; no checkpoint | 6.7, 6.7 | 1.42 | 15 |
| after, 400 ms | 5.2 | 1.11 | 11 |
| after, 1 s | 5.1 | 1.09 | 10.5 |

The first two rows of protection differ by that checkpoint too, so the gain is somewhat less than it looks. These machines stand still for
20 to 30 ms in one step of a hundred, which a slack of 100 ms takes for a miss. All later runs have 400 ms.

## A sick network

On 256 machines an all-to-all of 1 KiB opened every link at once. The network's tunnels could not bear it: about twenty machines became
unreachable from many others, though not from all. Regrow's rule was that one end of a bad link goes. So it replaced hundreds of machines in
two and a half minutes, often the healthy end. Each came back as a spare, took ranks, and was lost again, until we stopped the job.

The rule had been tested with one bad link. Now the machine with the most goes, one at a time and ever more slowly, and is shunned
afterwards (02cc228). Blocks of 1 KiB are relayed at that size too. The new rule then met the real thing at 512, unplanned, and in the paced run
replaced just the two machines that the network's own monitor named.

## The runs at 512

About one machine in eighty had links that failed whenever it needed a few dozen.

| Run | Came out |
|---|---|
| collectives, before the new rule | three such machines were replaced again and again; stopped, and they were left out |
| paced | right answer; two more were replaced, and the first step came after 40 s |
| three faults | right answer after 350 s, but **failed**: four more machines were lost unplanned. See below |
| receipts; paced in 64 jobs | clean |
| paced, and three faults, with all seven left out and 4e52e32 | clean |
| protection on and off; printing, collectives, all to one | **records lost** |

The failed run had a limit of 330 s, to bound its cost. We suspended that by hand shortly before it struck, in order to see the answer.
Its first two faults fell before the first step, so their times mean nothing. The clean run had 420 s, and needed 212.

It showed a real fault. Two machines fell silent every ten seconds and came straight back, and were given ranks again while thirty sound
spares stood idle. Now a machine that has returned is the last spare to be used. The clean run does not test that, since it had no such
machines; a story in `crates/control/tests/rules` does.

The cluster was then to grow to 1,000 while the last trials ran. That did not finish within half an hour, and the cluster was closed with
their records still on it. An attempt to copy those had just failed, and we had not looked. Copy the printed report after each trial.

## Do the pauses overlap?

The record that would have said so was lost, so it was tried on one computer. With steps of 20 ms, 128 daemons already kept 13 cores busy,
so `bench/overlap` takes steps of 100 ms. Protection cost 0.5% at 8 daemons, 4% at 128 and 19% at 512 (medians of three; the worst was 65%).

That is what spread pauses would look like, and also what a shortage of cores would. To tell them apart, the largest job was run once with no
checkpoint and once with five. They added 5.1 s, and 123 s of CPU, which is 3.8 s of all 32 cores. So the cores explain three quarters, and
real machines do not share theirs. The rest is a quarter of a second a round, and this test cannot say what it is. The question stays open.

## Not mended

- **A loss during a round makes every rank store its whole tails.** Over a run with three faults, protocol bytes were 625 a message, against
  60 with none. That is the same for each machine at any size, but competes with replay. Postponing rounds while a machine is suspect would
  close only 1.4 s of the window. Taking the next round's checkpoint in place of the fallback changes the argument for safety, and was not built.
- **A rack replays slowly,** probably because its 256 ranks wait for each other on cores that are full. That is 23 s of the 34.
- The busiest daemon's CPU for each message grew by 30%, and its share of a core by only 8%. Much of that is the slower pace, but no run has shown how much.

## What it cost a small job

Perhaps 3%. The desk shape by turns on an idle computer, `halo -w 40000 -m 256 -s 130000` with a checkpoint every 10 s: 33.3, 31.8, 31.2 and
30.5 s before this work (9ebaab8), and 33.1, 32.4, 32.3 and 32.4 s after it (4e54839). The ranges overlap, but it was slower in three turns of four.

## Results

Rate and size were tested apart. A commit beside a figure is the one that ran. *Recorded in* means that this was not noted, and names the commit
that wrote the figure down, soon after the run. [bench/README.md](../bench/README.md#hundreds-of-real-machines) has the commands.

The real machines were virtual, with **one core** and 4 GiB for eight ranks, the daemon and a network tunnel. Round trips took 1 ms,
and a machine was often descheduled for 20 ms. Unless it says otherwise, a rank has 16 MiB of state, k = 3, and the job has
`--checkpoint-every 15s --log-memory 256M`. Each figure is from one run, of a build that [predicted `MPI_Wtime`](forecast-clock.md)
within 400 ms. Clocks are now [exact](../docs/limits.md#clocks), which has not been measured at this scale.

### Losses

*Measured.* The yardstick, flat out: 330 messages of 944 B a second for each rank at 512 machines, stalls included. A machine falls silent by
`SIGSTOP`, so its connections stay open. The answers are those of [a sequential computation](../bench/programs/sequential.c), and no
survivor restarted. Times are seconds from the fault, and the stall is the longest gap in rank 0's progress.

| Machines and spares | Silent | Declared lost | Restored | Caught up | Stall | Redundancy back |
|---|--:|--:|--:|--:|--:|--:|
| **512** in 16 racks, and 29 (4e52e32) | 1 | 3.3 | 8.0 | 9.0 | 9.5 | 10.3 |
| | 2 | 3.4 | 7.0 | 12.6 | 7.3 | 15.5 |
| | 32 | 3.5 | 10.9 | 34.0 | 34.0 | 34.0 |
| 256 in 16 racks, and 16 (ee81d9e) | 1 | 3.4 | 4.7 | 7.0 | 7.4 | 9.9 |
| | 2 | 3.3 | 6.4 | 12.9 | 11.1 | 17.4 |
| | 16 | 3.4 | 6.8 | 32.5 | 32.5 | 32.5 |
| 32 in 8 racks, and 6 (9ebaab8) | 1 | 3.3 | 5.9 | 12.5 | 12.6 | 12.5 |
| | 2 | 3.3 | 6.2 | 11.2 | 11.3 | 16.9 |
| | 4 | 3.3 | 5.0 | 17.3 | 17.3 | 17.3 |
| Target at 512 | | 5 | | | 30; a rack 60 | 60 |

The job started 0.4 s after its daemons, and took its first step after 0.9 s. `regrow status` took 0.36 s at the median, and **3.0 s at
worst, where 2 s is the target**; it shared its core with eight ranks. No healthy machine was declared lost.

That was the second such run at 512, without seven machines whose links kept failing. In the first (recorded in 6757b1b), four of those were lost, some of
them repeatedly. It gave the right answer too, but took its first step after 112 s, and stalled for 57 s around the rack's loss.

**1,000 machines** have run only as daemons on one computer (*measured*: 4,096 ranks, no checkpoints, a failure timeout of 10 s; recorded in 735fd20), and in the
simulator with 8,000 ranks (6ef26b0). Both got the right answer through the loss of a machine and of a rack. See [relays](relays.md) and
[a rack's loss](rack-loss.md).

### Loggers

*Measured*, with a **load generator** in place of a program: it writes unpredictable receipts into the real path, and takes real checkpoints.

| Machines | Saved a second on each | In all | p50 to saved | p99 | Daemon's share of a core |
|---|--:|--:|--:|--:|--:|
| 512 real, for 45 s (a78d33a) | 320,000 | **163,840,000** | 3.7 ms | 377 ms | 27%, at most 38% |
| 32 real (f408cbe) | 320,000 | 10,240,000 | 2.7 ms | 90 ms | 30%, at most 35% |
| 5 on one busy computer (1290a10) | 320,000 | | 0.34 ms | 5.9 ms | 40%, mostly spinning |
| the same, three runs | 3.2 million | | 0.5, 0.6, 410 ms | 29, 94, 1,700 ms | 47-72% |
| the same, flat out | 5.8 to 7.7 million | | 400-490 ms | 620-920 ms | 76-97% |

At 512 no rank was ever more than 0.35 s behind its rate, and a logger held at most 342 MiB. The p99 is poor, and was 2.2 s on the worst
machine. [One machine sustains](logger-saturation.md) 18 times the need or more.

### Sender logs

*Measured* on one computer (with 1435bce; recorded in 3ad1f4e): eight ranks sent 300 MB/s for 30 minutes, with 1 GiB of log each, while a receiving machine and then their
own was lost. A sender peaked at 1,037 MiB of its 1,072, and nothing crept. [An earlier run](log-blow-up.md) went 2 MiB over, and
showed a fault that is mended.

### Cost for each machine

*Measured* on much the same 512 machines, as 64 jobs of 8 (a78d33a) and as one job (4e52e32). Each machine has the same neighbours and about the same
load in both: [a paced yardstick](../bench/programs/paced.c) of 295 and 235 messages a second for each rank. At that rate, what a daemon does
by the clock is much of its cost for each message. The busiest machine comes first, and the median in brackets.

| | 8 machines | 512 | Growth | Target |
|---|--:|--:|--:|--:|
| Protocol bytes a message | 65.9 (53.3) | 73.8 (63.0) | 12% (18%) | 20% |
| Daemon's CPU a message, us | 68.2 (51.1) | 88.5 (59.6) | **30%, missed** (17%) | 20% |
| Daemon's private MiB, usually | 9.3 (8.6) | 11.1 (10.2) | 19% (19%) | 20% |
| The same, at its peak | 10.4 (9.5) | 12.9 (11.5) | **24%, missed** (21%) | 20% |
| Sockets, usually | 10 (10) | 71 (46) | | logarithmic |

Protocol bytes leave out gossip and consensus, which the simulator puts at 3 to 3.6 kB a second at any size. With the ordinary yardstick and
faults, the busiest machine usually had 50, 65 and 73 sockets in the jobs of 32, 256 and 512 [above](#losses).

**Protection on over off has not been measured at 512 real machines.** With `MPI_Wtime` predicted within 400 ms and no checkpoint due, it was 1.11 at 32 (eb12d0c).
Within 100 ms it was 1.42, so on a network like this one the cost of reading a clock matters more than anything else.

As daemons on one computer it grows by 0.18 or more, **where the target is 0.05** (*measured* at 7603421 with `bench/overlap`: two ranks of
1 MiB on each, 80 messages a second a rank, a checkpoint every 4 s). [Most of that](#do-the-pauses-overlap) is 1,024 checkpoints sharing 32 cores.

| Daemons | 8 | 128 | 512 |
|---|--:|--:|--:|
| On over off, three runs | 1.00, 1.01, 1.01 | 1.03, 1.04, 1.08 | 1.18, 1.19, 1.65 |

### Patterns

Every byte is checked. All are *measured*: on real machines as recorded in 6757b1b, and on one computer as recorded in 9222ce4.

| Where | Pattern | Busiest daemon | Its descriptors |
|---|---|--:|--:|
| 2,048 ranks, 256 real machines | all to rank 0, named and wildcard; gathers | 59 MiB | 349 |
| 256 ranks, 32 real machines | all-to-alls, by hand too | 10 MiB | 112 |
| 4,096 ranks, 512 daemons on one computer | all to rank 0, with 4 GiB waiting; gathers; all-to-alls of short blocks | 113 MiB | 602 |
| 2,048 ranks, 256 daemons on one computer | an all-to-all by hand | 29 MiB | 347 |

With 4,096 ranks on one computer each printing 256 KiB at once, the console needed 9 MiB and 54 descriptors (recorded in 735fd20).
[Limits](../docs/sizing.md#many-peers) has the bounds.

An all-to-all of long blocks connects every machine to every other. **At 256 real machines that did not finish**: the network dropped
some of its links, and Regrow [made it worse](#a-sick-network). That rule is mended, and the pattern has not been run again.
