# Memory for a growing log

## The problem

Until its first trim a sender log writes only new pages. With a rank on every core, their faults cost about 11 us of a 220 us step, and a thread that warmed staging
8 more. A thread stops one rank at a time, and each time all its neighbours wait.

## The options

| Option | Outcome |
|---|---|
| A thread of the daemon prepares pages | It was used only with cores to spare, and is gone |
| **Each rank takes a batch of huge pages, at most a quarter ahead, and grows staging at its first capture** | Ranks that send alike stop in the same step |

Each figure is a run of `bench/same-cores` with default settings, as time over Open MPI's, on 20 of 32 quiet cores. The builds ran by turns. The newer one also
reads processor time with one system call, which `timers` gains from too. The two were not timed apart. The first run of each build, on the fresh computer, was cut off with no result.

| | Before | After |
|---|---|---|
| `timers`, 5 s, no checkpoint | 1.43, 1.42 | 1.24, 1.26 |
| its slowest 1% of steps | 3.14, 3.15 | 2.14, 2.72 |
| `named`, 33 s, two checkpoints | 2.39, 2.27 | 2.55, 2.53 |
| its time loop alone | 1.91, 1.96 | 1.98, 1.95 |
| its slowest 1% of steps | 2.88, 2.46 | 2.55, 2.59 |

## What that showed besides

`named` gained nothing, and spent 21 s outside its loop where it had spent 12 to 18. With no checkpoint it takes about 1.1. With default settings the five stores share
one disk, to which each checkpoint writes 15 GiB. On another computer, whose disk was also too small, `regrow status` put the delay down to waits for room in the sender log.
Earlier figures had the stores on tmpfs, which hid this.

## Larger batches, and when to give up

New memory is the largest cost of long messages in a short job. These are median microseconds to get a MiB of a shared file and copy into it, from a small program on a virtual Zen 5.

| | Load of about 120 | Load of about 500, two runs |
|---|--:|--:|
| a fault for each page | 889 | 1134, 924 |
| `MADV_POPULATE_WRITE`, 64 KiB at a time | 886 | 1128, 912 |
| `pwrite`, and then mapping that | 652 | 899, 703 |
| `MADV_COLLAPSE`, 2 MiB at a time | 350 | 5828, 7450, on memory that the host seems not to have had |
| `MADV_COLLAPSE`, 16 MiB at a time | 146 | 703, 774, of which 190 and 174 on the processor |
| pages that it has already | 41 | 41, 48 |

Each call waits for other cores, and the longer the busier they are. So batches now double up to 64 MiB. A budget that shrinks gives back what was taken ahead.
A rank that is about to need a batch for its long messages also takes it in any wait of 250 us, since it is probably waiting for a neighbour's. Neither change was timed by itself.

A log used to give up huge pages once they cost over 500 us for a MiB, which is half of what small ones cost. It now times one fault in 16, and pays up to one and a half times their price.
On a virtual machine whose host must supply each page, a huge one cost 3 ms for a MiB, against about 1 for small ones that had been used before. There the log still takes small pages,
and a halo of long messages takes 4 to 8 times as long as under Open MPI until the log has grown.

| Not built | Why |
|---|---|
| `pwrite` for small pages | it would save a quarter of a cost that is paid once |
| Asking for checkpoints early, to keep a log small | a log grows by hundreds of MiB before one is durable. By calculation it would gain under a second in a job |

## Growing on the beat

Ranks that send alike end their batches in the same step, but a real model's do not send alike. In ROMS those at the edges of the grid send three quarters as much as the others.
So each stopped at another moment, and all waited each time. A profile showed clearing as 5% of the samples, in lumps, while the steps took 1.7 to 1.85 of MPICH's time, against 0.93 with protection off.

Now every rank looks at its log at each multiple of 200 ms on the calendar's clock, in a wait or as it begins a page. It takes what it lacks for two more such periods at its latest pace.
A rank that runs out anyway takes a batch as before. The judgement of whether huge pages are worth their price now carries over from one batch to the next, since these batches are small.

These are the steps of `bench/roms --steps 144` over MPICH's, by turns, with a switch for the beat.

| | Without | With |
|---|---|---|
| `5x2` on a busy Zen 4, whose host must supply each new page, at about 2 ms for a MiB | 1.53, 1.64 | 1.13, 1.19 |
| `5x4` on the quiet Zen 3, whose memory had been touched | 1.19, 1.18 | 1.19, 1.27 |

So that version paid where new memory is dear. **Where that is cheap, no gain is established,** and one run of two was worse.

The first version let a beat take up to 62 MiB, even of pages that had just proved too dear. On the Zen 4 a halo of 47,000 B then took 4.8 and 5.9 times Open MPI's time, where the old code took 2.2 and 1.7.
So a beat's batches double like the others, and there are none while huge pages are given up. That halo then took 2.15 and 1.73, against 2.17 and 1.97.
The table is of the first version. In one run of the final one on the Zen 4, ROMS took 1.44 against the old code's 1.47, **so the gain is not established for the code that was kept.**

A guess that failed: `MADV_COLLAPSE` interrupts all cores to free the page table of the small page that it starts from, so making that page with `fallocate` should be cheaper.
With 20 processes at once, both took 460 to 520 us for a MiB, and so did private huge pages. Clearing is bound by the bandwidth of memory.
