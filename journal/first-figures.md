# The first figures

Commit `6a08af0`, on a quiet 32-core virtual machine (AMD EPYC, 125 GiB, Linux 6.18), in the desk shape: 20 ranks as 5
machines, k = 3, a checkpoint every 10 s. [bench/README.md](../bench/README.md) explains the contenders and the columns.

**With protection Regrow takes 2.18 times as long as Open MPI, and without it 0.90 times. A killed machine stalls the job
for 5.8 s, and a silent one for 7.1 s.** That is with the store in memory; one shared disk cannot keep up. Every run of
`bench/desk` printed plain MPI's `RESULT`. None hung or halted, and no rank was restarted that a fault had not hit.

## No failure

    bench/desk regrow regrow-off mpich openmpi --steps 70000 --store tmpfs

| named | wall s | CPU s | p50 us | p99 us | max ms | peak MiB | checkpoints |
|---|--:|--:|--:|--:|--:|--:|--:|
| regrow | 50.77 | 1,337 | 397 | 8,805 | 2,068 | 14,220 | 4 |
| | 38.89 | 984 | 388 | 4,161 | 329 | 14,291 | 3 |
| | 38.18 | 965 | 389 | 4,334 | 235 | 14,475 | 3 |
| regrow-off | 16.47 | 405 | 217 | 355 | 3 | 5,298 | 0 |
| | 16.13 | 395 | 211 | 373 | 6 | 5,300 | 0 |
| | 15.94 | 392 | 212 | 324 | 2 | 5,299 | 0 |
| mpich | 24.48 | 485 | 306 | 481 | 22 | 5,598 | |
| | 22.62 | 449 | 304 | 445 | 6 | 5,598 | |
| | 21.42 | 425 | 287 | 399 | 6 | 5,598 | |
| openmpi | 18.75 | 368 | 241 | 423 | 4 | 5,219 | |
| | 17.22 | 338 | 229 | 379 | 6 | 5,219 | |
| | 17.87 | 352 | 235 | 362 | 2 | 5,219 | |

The store peaked at 48 GiB, which is on top of "peak MiB".

    bench/desk regrow regrow-off mpich openmpi --steps 70000 --store tmpfs --workload wildcard --repeats 2

| wildcard | wall s | CPU s | p50 us | p99 us | max ms | peak MiB | checkpoints |
|---|--:|--:|--:|--:|--:|--:|--:|
| regrow | 37.65 | 955 | 380 | 4,309 | 284 | 14,632 | 3 |
| | 38.58 | 974 | 396 | 4,100 | 252 | 14,622 | 3 |
| regrow-off | 15.68 | 386 | 208 | 334 | 1 | 5,300 | 0 |
| | 16.23 | 400 | 214 | 343 | 2 | 5,300 | 0 |
| mpich | 22.93 | 455 | 305 | 468 | 4 | 5,598 | |
| | 21.64 | 430 | 291 | 445 | 3 | 5,598 | |
| openmpi | 18.06 | 355 | 237 | 411 | 1 | 5,219 | |
| | 17.98 | 353 | 238 | 390 | 1 | 5,219 | |

| Median over Open MPI's | named: wall | CPU | p50 | p99 | wildcard: wall |
|---|--:|--:|--:|--:|--:|
| regrow | 2.18 | 2.80 | 1.65 | 11.4 | 2.12 |
| regrow-off | 0.90 | 1.12 | 0.90 | 0.94 | 0.89 |
| mpich | 1.27 | 1.28 | 1.29 | 1.17 | 1.24 |

## One machine lost

    bench/desk regrow-killed regrow-silent --steps 50000 --store tmpfs --repeats 1      # three times

| | stall s | wall s | CPU s | p50 us | p99 us | peak MiB | checkpoints | restored s | caught up s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| regrow-killed | 6.23 | 33.41 | 801 | 393 | 1,346 | 14,461 | 2 | 0.91 | 5.60 |
| | 5.80 | 30.69 | 715 | 385 | 1,108 | 13,249 | 2 | 0.82 | 5.15 |
| | 5.75 | 31.33 | 732 | 393 | 1,329 | 13,123 | 2 | 0.95 | 5.43 |
| regrow-silent | 7.01 | 31.34 | 678 | 377 | 1,077 | 13,752 | 1 | 1.00 | 3.32 |
| | 7.11 | 35.72 | 795 | 404 | 2,888 | 13,077 | 2 | 0.92 | 3.39 |
| | 7.10 | 35.23 | 782 | 397 | 3,179 | 13,260 | 2 | 1.08 | 3.43 |

The last two columns come from `regrow events`, which was polled every 2 s, and count from "m2 is lost": until all four
ranks replay, and until the first has caught up. The runs of `mpich-shm` that gave the answer took 8.39, 8.19 and 8.44 s.

## The disk, and the trial runs

Each is one run of `named`, with the flags shown.

| Flags | | wall s | CPU s | p50 us | p99 us | max ms | peak MiB | checkpoints |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `--steps 70000 --store disk` | regrow | 67.80 | 1,366 | 476 | 9,166 | 1,819 | 19,190 | 1 |
| | mpich-shm | 14.13 | 279 | 157 | 297 | 5 | 5,272 | |
| `--steps 50000 --store disk --checkpoint-every 5` | regrow | 40.79 | 770 | 478 | 3,318 | 225 | 17,067 | 1 |
| | mpich-shm | 9.81 | 193 | 167 | 355 | 4 | 5,269 | |
| `--steps 50000 --store tmpfs --checkpoint-every 5` | regrow | 50.52 | 1,366 | 423 | 12,256 | 2,231 | 12,422 | 9 |
| | mpich-shm | 9.31 | 183 | 162 | 304 | 2 | 5,269 | |
| `--steps 10000 --store tmpfs` | regrow | 5.50 | 123 | 436 | 1,216 | 9 | 6,584 | 0 |
| | regrow-off | 3.12 | 71 | 235 | 542 | 2 | 5,287 | 0 |
| | mpich | 5.74 | 111 | 345 | 617 | 16 | 5,589 | |
| | openmpi | 3.79 | 69 | 257 | 506 | 2 | 5,211 | |

On disk only one checkpoint of the slowest rank became durable in a whole run, so these are not figures for a job that
checkpoints every 5 or 10 s. In the shorter run the store grew by 19 GiB and then by 28 GiB more.

The three runs with a step of about 2 s were each the first to take checkpoints on a freshly started virtual machine. A
likely cause is that the host backs the guest's memory only when it is first touched. That was not tested, so they stand.

## Where the time goes

Protection adds 22.8 s to a run of 16.1 s. To see where, one more run on tmpfs printed a line every 100 steps (`halo -p 100`).
These are the lines in each second:

    18 24 23 23 22 24 23 24 23 21  1  1  2 23 26 27 27 27 24 21  1  2 15 25 25 25 25 26 25 23  1  2 14 25 26 26 12

- **The ordinary step is the largest part, about 12 s.** The median step goes from 212 to 389 us, and the trial run with no
  checkpoint shows the same. So with free checkpoints Regrow would still take 1.65 times Open MPI's time. These figures do
  not divide that between keeping the log and holding each send until receipts are saved. Wildcards add nothing to it.
- **Checkpoints cost about 7.5 s.** Each all but stops the job for 2.3 to 2.8 s, although no single step takes more than
  0.33 s. So most of that is spent beside the shipping of the copies, and not in one pause. A generation is about 24 GiB
  (60 copies of 256 MiB and the log's tail), and this one computer both sends and receives all of it.
- **Ranks mostly wait.** `perf record -a` over one interval of that run divides the 32 cores as follows: ranks 49% (15% in
  the yardstick's own code, 31% yielding while they wait), the vaults' threads 22%, the daemons' main threads 13%, idle 16%.
  The vaults' share is some 70 CPU seconds a checkpoint.
- **Logs are the memory.** Protection adds 9 GiB to 5 GiB.
- **The transport is not the problem.** With protection off it beats both rivals, though on five more cores.
- **A stall is replay and detection.** Restoring takes 1 s. For a silent machine replay takes about 2.4 s, which leaves 3.7 s
  for detection. For a killed one, at most 0.65 s is left for detection, but replay takes about 4.5 s. The survivors' next
  checkpoint is due during that replay, and may be what slows it. That was not tested either.

Not measured: `--cores 20`, the `deep` workload, Regrow's default interval of 30 s, and separate computers.

## After files, clocks and the later checks

`bench/BASELINE` against c78b0dd, alternately, three times each on one 32-core virtual machine:

    bench/desk regrow regrow-off openmpi --steps 70000 --store tmpfs --repeats 1

| Seconds | regrow | regrow-off | openmpi |
|---|---|---|---|
| `bench/BASELINE` | 57.9, 41.2, 37.4 | 16.4, 16.9, 15.9 | 19.8, 42.9, 16.3 |
| c78b0dd | 38.0, 41.0, 37.9 | 24.7, 15.0, 15.4 | 17.7, 18.4, 18.3 |

The host was busy during some runs, and they are all here. Recording files and clocks, the tally of sends and the separate stack
cost nothing that shows: the median step is 386 us against 382, and the whole run takes 2.07 to 2.23 times Open MPI's.

## On the same cores, before clocks were exact

**Before the fixes it took 0.97 of Open MPI's time, against a target of 0.90.** These runs are of commit cf37166, on a quiet computer,
with 1 GiB of log a rank and a checkpoint at least every 30 s.

    bench/same-cores build named --seconds 80 --turns 1      # three times
    bench/same-cores build wildcard zipf timers --seconds 15 --turns 1
    bench/same-cores build testall master --seconds 4 --turns 1

| Row | Target | Peer, s | Regrow, s | Ratio | Ratio of the slowest 1% of steps | Messages/s a rank | Checkpoints |
|---|--:|--:|--:|--:|--:|--:|--:|
| `named` | 0.90 | 75.18 | 69.94 | 0.93 | 1.77 | 41,035 | 3 |
| `named` | 0.90 | 74.98 | 74.92 | 1.00 | 2.01 | 38,307 | 3 |
| `named` | 0.90 | 78.90 | 76.47 | 0.97 | 1.86 | 37,507 | 3 |
| `wildcard` | 1.00 | 15.37 | 15.20 | 0.99 | 1.98 | 37,359 | 0 |
| `zipf` | 1.00 | 16.81 | 18.34 | 1.09 | 1.71 | | 2 |
| `timers` | 1.05 | 15.13 | 18.69 | 1.24 | 2.78 | 30,983 | 0 |
| `testall` | 1.20 | 4.18 | 4.89 | 1.17 | 1.58 | 34,808 | 0 |
| `master` | 1.20 | 5.45 | 12.94 | 2.37 | 2.27 | | 0 |

With exact clocks, and every reading saved before the next send, `named` took 3.07, 3.21 and 3.17 with those settings, in runs of 30 s.
