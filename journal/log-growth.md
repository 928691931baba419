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
