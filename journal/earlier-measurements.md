# Measurements of earlier builds

[Performance](../docs/performance.md) has today's. These are kept for the trade-offs that they decided.

## Runs of 0.3.0 that a busy host spoiled

The host of the last computer that timed a00d118d became busy, and its cores waited for 94 to 429 s in each of these runs. None was repeated.

| Run | What came of it |
|---|---|
| `bench/files build` | A limit of 200 s ended it after 33 rows, before those of Python and of inputs. The manual has those 33 |
| `bench/roms ROMS build --steps 144` | A limit of 130 s ended it with no figure. That it was only slow was not confirmed |
| A second `losses --state 1024 --seconds 60` | Open MPI took 128.9 s, twice its usual time, and a limit ended Regrow's run |
| `bench/messages build --rows halo allreduce pingpong --turns 1`, three times | The third was cut off, and had ratios of up to 209. The first two are below |

| Over Open MPI's | 8 B | 1 KiB | 8 KiB | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
|---|---|---|---|---|---|---|---|
| Halo, `1x4` | 1.8, 3.0 | 2.4, 2.5 | 1.3, 1.3 | 2.3, 2.6 | 1.9, 2.7 | 2.7, 3.0 | 1.6, 1.8 |
| Halo, `5x4` | 1.5, 0.6 | 7.3, 1.3 | 1.7, 1.9 | 1.2, 1.7 | 1.3, 2.7 | 1.6, 3.2 | 1.6, 2.5 |
| Allreduce, `1x4` | 3.0, 2.8 | 2.4, 2.9 | 0.8, 0.9 | 1.1, 1.2 | 1.0, 1.1 | 1.0, 1.0 | 2.0, 1.8 |
| Allreduce, `5x4` | 0.8, 1.1 | 1.1, 1.6 | 0.6, 1.0 | 1.3, 3.3 | 1.3, 3.9 | 2.1, 3.6 | 1.6, 2.5 |
| Ping-pong, `1x2` | 3.0, 5.0 | 3.5, 7.5 | 1.3, 1.1 | 1.1, 1.6 | 1.2, 1.6 | 1.0, 1.8 | 1.5, 2.8 |
| Ping-pong, `2x1` | 1.0, 1.1 | 1.0, 1.1 | 1.5, 1.2 | 1.7, 1.3 | 2.8, 1.9 | 4.0, 2.5 | 3.8, 3.3 |

The one run with ranks of 1 GiB on a quiet host took 127.3 s, which is more than the 102 to 113 s that [the same job took alone](large-ranks.md). So no gain is established for that row.
The commit in `bench/BASELINE` was not run by turns with this build.

## Between 0.2.0 and 0.3.0

The manual had these until its figures were measured again on one build. Each names its own.

### The halo through a loss

**With default settings and one machine lost in a run of under three minutes, the halo benchmark takes 1.09 times as long as under Open MPI with no loss.**
That is the median of three runs, of which the worst took 1.15. The goal is 0.8.

Each run had one virtual machine, with 32 cores (AMD EPYC), 128 GiB and one disk, which all stores share. Unless it says otherwise, a job is
20 ranks of 256 MiB as five machines, on the same 20 cores as Open MPI, and the two run by turns. [bench/README.md](../bench/README.md) describes the programs.

    bench/same-cores build losses --seconds 90 --turns 1 --touch-memory

| Run | Open MPI, s | Regrow, s | Ratio | Ratio of the 99th percentile of steps | Checkpoints |
|---|--:|--:|--:|--:|--:|
| 1 | 91.0 | 99.6 | 1.09 | 1.82 | 6 |
| 2 | 89.8 | 103.6 | 1.15 | 1.92 | 6 |
| 3 | 83.9 | 91.3 | 1.09 | 1.59 | 6 |
| with `--state 32 --seconds 60` | 59.2 | 61.4 | 1.04 | 1.41 | 9 |
| with `--state 1024 --seconds 60` | 62.7 | 134.9 | **2.15** | 10.8 | **0** |

The build was 268f84d9. The last two rows ran once, with memory that only earlier runs had touched. [The last release, by turns with it](where-the-time-goes.md#twenty-ranks-on-one-computer), took 1.15 to 1.23. Times are from launch to exit, and the answers were Open MPI's. In each run a machine fell silent, and a spare took its ranks.
A loss at another point has more or less to replay. The program reads the clock in every step.
The host was quiet for these runs, and for those of 5f432b2b below: the cores waited for it for at most 1.2 s in each turn.

### Other programs, with no loss

    bench/same-cores build ROW --seconds N --turns 1 --touch-memory

Only the first row had checkpoints, two in each run. The others are rough: they lasted a few seconds, with **no checkpoint** and with logs that were still growing.
Builds before a35ddeb5 [held no send for a poll or a choice](bugs/sends-before-the-order-of-delivery-is-saved.md#cost), so their rows understate programs that make those.
Only builds from 3723bbcf on encrypt, and [the host was busy](cost-of-fixes.md#messages) in its first runs.
Equal runs differ by up to a fifth. The journal says where the time goes, in [the halo](full-cores.md), [within a machine](short-path.md) and in [the others](irregular-traffic.md).

| Row | N | Build | Time over | Each run | Target |
|---|--:|---|---|--:|--:|
| `named`, the halo benchmark | 100 | 5f432b2b | Open MPI's | 0.94, 0.96, 1.10 | 0.83 |
| `named` | 6 | 16dcb645 | Open MPI's | 1.02, 0.99, 1.08 | 0.83 |
| Its 99th percentile of steps, as the median of those runs | 6 | 16dcb645 | Open MPI's | 1.79 | 1.2 |
| `one-machine` | 3 | 16dcb645 | MPICH's, in shared memory | 1.34, 1.40, 1.44 | 1.10 |
| `latency`, which took 0.52, 0.74 and 0.67 us | 2 | 16dcb645 | Open MPI's | 2.98, 4.43, 1.59 | 1.4 |
| `timers` | 3 | 16dcb645 | Open MPI's | 1.18, 1.22, 1.22 | 1.05 |
| `coast` | 2.5 | 0f6c5131 | Open MPI's | 1.15, 1.21, 1.22 | 0.95 |
| `zipf` | 2.5 | 0f6c5131 | Open MPI's | 0.77, 0.84, 0.78 | 0.95 |
| `testall` | 2 | 16dcb645 | `--protection off` | 1.64, 1.52, 1.68 | 1.20 |
| `waitany` | 3 | 3723bbcf | Open MPI's | 0.98, 1.07, 1.06 | 0.95 |
| `server` | 4 | 5f432b2b | `--protection off` | 0.85, 1.03, 0.99 | 1.15 |
| `master` | 4 | 5f432b2b | `--protection off` | 1.26, 1.17, 1.30 | 1.30 |

The next rows are of builds before 919235b8, with `--seconds 3`. The last is from this command:

    bench/delayed 1000 bench/same-cores build named --seconds 0.7 --turns 1 --regrow= --regrow='--protection off'

| Row | Time over | Each run | Target |
|---|---|--:|--:|
| `waitsome` | Open MPI's | 1.05, 1.06 | 0.95 |
| `wildcard` | Open MPI's | 1.05, 1.05, 1.01 | 0.95 |
| `named`, with round trips of 1 ms | `--protection off` | 1.08, 1.09, 1.08 | 1.10 |

### Checkpoints and recovery

These are of 20 ranks as five machines on a quiet 32-core EPYC virtual machine, unless they say otherwise. "Up to" names the commit that recorded a figure whose build was not noted.
Each link has the setting, and says where the time goes.

| | Measured | Runs | Target | Build |
|---|---|---|--:|---|
| [Seconds lost](cost-on-full-cores.md) at the first checkpoint of 256 MiB and at later ones, by `bench/checkpoints build /tmp noise` | **1.04 to 1.08; 0.70 to 0.75** | 3 | 0.45 | after 9e443b6d |
| The same with `--cores 30` | 0.16; 0.18 | 1 | 0.2 | after 9e443b6d |
| The same on 20 cores, with unequal ranks that compress: `model --spread 0.5` | 0.89; 0.52 | 1 | 0.45 | after 9e443b6d |
| The first with `--mib 1024`, which partly goes to one disk for all five stores: on 20 cores; on 30 | **4.2; 1.9** | 1 each | 1.8; 0.7 | after 9e443b6d |
| [The same on nine virtual machines](movers.md#nine-machines), with six ranks of 1 GiB each and links of 190 MB/s | **about 20** | 1 | 3 | e42beb1b |
| Images sent, and stored, for each checkpoint | 1.34 and 1.68. With `model` for `noise`, 0.37 and 0.53 | 1 each | 1.4 sent | up to 454ead15 |
| [The stall](replay.md#the-whole-stall) for a silent machine, with `--checkpoint-every 5s` | 7.8 to 8.4 s: detection 3.4, fetch 0.6, and replay | 3 | | up to 8eca86cb |
| [The same with default settings](movers.md#twenty-ranks), 30 s into the job, for ranks of 32 and 256 MiB | 10.9 and 11.8 s | 1 each | | up to 454ead15 |
| [Replay](replay.md#replay-without-the-daemon) over the first run: a halo with two cores for each rank | 0.66, 0.66, 0.68 | 3 | 0.70 | up to 8eca86cb |
| The same on 20 cores, with wildcards; with messages of 64 KiB | 0.69; 0.88 | 1 each | | up to 8eca86cb |
| [The same for the halo benchmark](replay.md#with-default-settings): on a busy host; under `perf` | 0.78; 0.85 | 1 each | | b089a400; up to 7c573967 |
| [`regrow stop` and `regrow resume`](start-and-exit.md#a-stop-and-a-resume), for two ranks | 2.19, 2.17, 2.13 s | 3 | 1.6 | up to 8eca86cb |
| [Speed with no spare](rebalancing.md#speed-after-a-return): after a loss; 30 s after the machine is back | 0.52, 0.54; 1.02 | 2; 1 | 0.97 when back | 66ae782b |

### Messages by size

    bench/messages build --turns 1 --touch-memory

This is time over Open MPI's, as the median of three runs, with the worst in brackets. The targets are 1.15 for a ping-pong and an allreduce, and 1.3 for a halo.
The allreduce and both halos on five machines are of 25ebe942, on a processor without AVX-512, where the cipher has half its speed. The other rows are older, and other tenants took the host's cores in two of their runs.

| | 8 B | 1 KiB | 8 KiB | 64 KiB | 256 KiB | 1 MiB | 4 MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Ping-pong within a machine | 4.5 (7.7) | 3.1 (10.4) | 1.1 (1.9) | 1.4 (2.8) | 1.2 (2.1) | 1.0 (2.2) | 1.5 (3.1) |
| Ping-pong between two | 1.2 (1.9) | 1.4 (1.5) | 1.2 (1.3) | 0.9 (1.3) | 1.3 (2.0) | 2.1 (2.5) | 2.3 (2.3) |
| Halo, four ranks on one machine | 4.7 (9.9) | 3.0 (9.5) | 1.0 (1.6) | below | below | below | below |
| Halo, 20 on five | 1.0 (1.0) | 1.4 (1.4) | 1.9 (1.9) | below | below | below | below |
| Broadcast, likewise | 0.3 (0.4) | 0.5 (0.6) | 1.0 (1.5) | 0.8 (0.8) | 1.0 (1.6) | 1.1 (1.4) |  |
| Allgather | 1.8 (4.3) | 3.1 (13.0) | 1.4 (3.1) | 1.3 (1.3) | 1.0 (1.0) | 1.3 (1.3) |  |
| Allreduce | 0.6 (0.6) | 0.9 (1.0) | 0.7 (0.9) | below | below | below | below |
| All-to-all, one run | 1.0 | 0.8 | 1.4 | 1.9 | 2.3 | 3.2 |  |
| Gather, one run | 1.2 | 0.8 | 3.9 | 1.0 | 1.0 | 0.8 |  |
| Strided halo | 0.9 (0.9) | 1.1 (1.3) | 1.5 (1.6) | 1.8 (1.9) | 2.2 (2.3) | 2.3 (2.4) | 1.8 (1.9) |

The next rows are of b1446b8e with one later fix, on a processor without AVX-512, with `--rows halo allreduce --sizes` and these sizes. They miss the targets, and [the journal](long-messages.md#fewer-passes) has the limits.

| | 9,000 B | 23,000 B | 64 KiB | 88,000 B | 256 KiB | 1 MiB | 4 MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Halo, four ranks on one machine | 1.6 (1.8) | 2.2 (2.9) | 2.6 (2.6) | 2.5 (2.5) | 4.2 (5.0) | 2.9 (4.2) | 2.0 (2.0) |
| Halo, 20 on five | 1.5 (1.8) | 2.2 (2.8) | 1.7 (1.8) | 2.0 (2.1) | 2.5 (3.0) | 2.6 (3.4) | 1.9 (2.0) |
| Allreduce, four ranks on one machine | 1.1 (1.1) | 1.2 (1.2) | 1.3 (1.6) | 1.5 (1.6) | 1.4 (1.6) | 1.8 (1.9) | 1.2 (1.2) |
| Allreduce, 20 on five | 0.7 (0.7) | 0.9 (0.9) | 1.4 (1.5) | 1.3 (1.3) | 1.6 (1.7) | 1.4 (1.4) | 1.3 (1.4) |

These runs are short, so the sender logs are still growing, and new memory is a large part of the cost. [The journal](long-messages.md#loans) has times without that.
With a real model's mix of sizes, the steps of `bench/same-cores build ocean --seconds 4` took 1.11, 1.18 and 1.22 of Open MPI's time.

The ocean model ROMS, unchanged, took 1.35, 1.27 and 1.26 of MPICH's time over TCP, from launch to exit, in runs of 13 s: `bench/roms ROMS build --steps 144`. Its steps alone took 1.27, 1.20 and 1.16.

Short halos of 20 ranks on five machines took these times over Open MPI's, in one run of 16dcb645. The target is 0.95.

    bench/messages build --rows halo --shapes 5x4 --languages c fortran python --sizes 24 360 2200 7000 --turns 1

| | 24 B | 360 B | 2,200 B | 7,000 B |
|---|--:|--:|--:|--:|
| C | 1.51 | 1.08 | 1.28 | 1.77 |
| Fortran | 1.25 | 0.99 | 1.19 | 1.49 |
| Python | 0.89 | 1.10 | 1.18 | 1.35 |

### Files

`bench/files build` times 42 ways of using files, on two ranks. These are the medians of three runs on a 32-core virtual machine's own disk, with `--ranks 4` for MPI-IO.
They are of 1614afc6, which [carried the receipts of files](runs-of-writes.md#carrying-what-a-file-call-has-found). Without that, small inputs took about a quarter longer.

| | Time over MPICH's | Over MPICH's with a sync at each record |
|---|---|---|
| Collective writes of tiles, columns, a mesh and slabs | 1.4, 0.1, 0.4, 1.1 | 1.1, 0.2, 0.4, 0.7 |
| Collective reads of the same | 0.8, 0.2, 0.3, 2.7 | |
| Classic netCDF from one rank, in blocks of 8 KiB, and of 1 MiB | 2.7, 1.5 | 2.0, 1.1 |
| netCDF-4 and HDF5 | 1.3, 1.3 | 1.0, 0.8 |
| Appended text | 2.6 | 1.8 |
| Any other large records, from C, Fortran or Python | up to 2.7 | up to 1.7 |
| Small records, with no work between them (0.2 to 1.3 ms each) | up to 39 | up to 1.3 |
| A large input, from C, Fortran and Python | 1.4, 2.9, 1.8 | |
| An input that is opened again for each 32 KB | 11 | |

`bench/files build --requests` counts the requests to an emulated NFS 4.2 server. These are of 917f4ba3, which did not yet ask about each part of a path:

| | MPICH | Regrow |
|---|--:|--:|
| A flushed line, for each rank | 0 | 6.3 |
| A replaced file, for each rank | 4 | 29 |
| The start, for each machine (fewer on an idle computer) | 4 | 400 |

Nothing is cached [on NFS](../docs/files.md#nfs). `tests/emulated/run build costs` counts one rank's requests:

| 4 MiB by | Requests | MPICH's, with a sync at each record |
|---|--:|--:|
| stdio, written or read | 540 | |
| Fortran, unformatted | 81 | |
| classic netCDF | 2,165 | 135 |
| the same in blocks of 1 MiB (`chunksize` of `nf90_create`, or `nc__create`) | 73 | 440 |
| netCDF-4 | 103 | 140 |

Python takes 25 for each module that it imports from three directories deep, and 4 under MPICH.

Ranks that share or lock files also write [one file of the job's](../docs/files.md#costs) in common.

## Shortly before 0.2.0

Commit e79599d4 recorded these, for the halo benchmark with one lost machine. The command and the kind of computer were [today's](../docs/performance.md#todays-figures).

| Run | Open MPI, s | Regrow, s | Ratio | Ratio of the 99th percentile of steps | Messages/s a rank | Checkpoints |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 190.9 | 213.4 | 1.12 | 1.81 | 33,123 | 4 |
| 2 | 183.4 | 205.5 | 1.12 | 1.77 | 34,416 | 4 |
| 3 | 183.4 | 203.1 | 1.11 | 1.77 | 34,828 | 5 |

**No gain since then is established.** The median ratio of 919235b8 is lower, but its runs lie on both sides of these, and Regrow's own times are no shorter.
Open MPI was slower on that later virtual machine. The two builds were not run by turns.

Commit 919235b8 recorded these for builds before it, in runs of 2 to 4 s with no loss and no checkpoint. [Irregular traffic](irregular-traffic.md) describes them.

| Row | Time over | Each run | Target |
|---|---|--:|--:|
| `named`, the halo benchmark | Open MPI's | 1.08, 1.06, 0.97 | 0.90 |
| `coast` | Open MPI's | 1.06, 1.15 | 0.95 |
| `zipf` | Open MPI's | 0.82, 0.68, 0.63 | 0.95 |
| `testall` | `--protection off` | 1.05, 1.01 | 1.15 |
| `server` | `--protection off` | 1.04, 1.13, 1.15 | 1.15 |
| `master` | `--protection off` | 1.24, 1.02, 1.47 | 1.30 |

`timers`, `wildcard`, `waitany` and `waitsome` were run at 5f432b2b too, but their output was lost unread. So the manual keeps their earlier figures.

## On the same cores

**This section is of the earlier commit a19602e,** whose clocks were not exact, and whose messages had no checksums of their own.

`bench/same-cores` runs Regrow and a *peer* by turns, with a core for each rank and none to spare. [bench/README.md](../bench/README.md#on-the-same-cores)
describes each row. Most are 20 ranks as 5 machines of 4 on one computer, and their peer is Open MPI with shared memory within a machine and TCP
between machines. Regrow has its store on tmpfs and the default settings of that commit: k = 3, 1 GiB of log a rank, and a checkpoint at least every 30 s.
The computers were two quiet virtual machines with 32 AMD EPYC cores. Every run gave the peer's answer, and none was dropped or repeated.

| Row | Figure | Target | Measured | | Turns | Checkpoints a run |
|---|---|--:|--:|---|--:|--:|
| `named` | time over the peer's | 0.90 | 1.31 | **missed** | 3 | 3 |
| `named` | messages a second per rank | 40,000 | 27,410 | **missed** | 3 | 3 |
| `slowest` | 99th percentile of steps over the peer's | 1.5 | 3.50 | **missed** | 3 | 3 |
| `named-6` | time over the peer's | 0.95 | 1.38 | **missed** | 1 | 2 |
| `wildcard` | the same | 1.00 | 1.19 | **missed** | 1 | 2 |
| `waitany` | the same | 1.00 | 1.21 | **missed** | 1 | 2 |
| `waitsome` | the same | 1.00 | 1.11 | **missed** | 1 | 2 |
| `coast` | the same | 1.00 | 1.08 | **missed** | 1 | 2 |
| `zipf` | the same | 1.00 | 1.99 | **missed** | 1 | 5 |
| `reduce` | the same | 1.05 | 1.21 | **missed** | 1 | 1 |
| `timers` | the same | 1.05 | 2.18 | **missed** | 1 | 3 |
| `one-machine` | time over MPICH's in shared memory | 1.10 | 1.51 | **missed** | 1 | 3 |
| `collector` | time with protection on over off | 1.20 | 1.14, 1.08 | met | 2 | 0 |
| `master` | the same | 1.20 | 2.53, 2.43 | **missed** | 2 | 0 |
| `testall` | the same | 1.20 | 3.83, 3.93 | **missed** | 2 | 0 |
| `server` | the same | 1.20 | 1.22, 1.59 | **missed** | 2 | 0 |
| `latency` | 8 B one way within a machine | 1 us | 0.95 us | met | 3 | 0 |
| `pingpong` | time over the peer's, at the worst size | 1.15 | 4.58 | **missed** | 3 | 3 |
| `allreduce` | the same | 1.15 | 1.77 | **missed** | 3 | 1 |
| `stall` | the worst of ten silent machines | 12 s | 13.3 s | **missed** | 1 | every 10 s |

A figure of three turns is their median. **Rows with one turn have no measure of their spread.** The targets ask for three checkpoints a run, and
**rows with fewer probably flatter Regrow**, the two that are met among them: `named` itself took 1.18 in a short run with none.

### The yardstick

    bench/same-cores build named --seconds 80 --turns 1      # three times, the first also with a build of 7d0a127

| Row | Peer, s | Regrow, s | Ratio | Peer's p99, us | Regrow's | Ratio | Messages/s a rank | Checkpoints |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `named` | 79.14 | 104.60 | 1.32 | 349 | 1236 | 3.54 | 27,303 | 3 |
| `named`, 7d0a127 | 79.14 | 119.25 | 1.51 | 349 | 809 | 2.32 | 23,972 | 4 |
| `named` | 79.28 | 104.25 | 1.31 | 348 | 1216 | 3.50 | 27,410 | 3 |
| `named` | 78.93 | 100.10 | 1.27 | 348 | 1176 | 3.38 | 28,567 | 3 |

Times are from launch to exit, and p99 is the 99th percentile of steps. In their one turn together, 7d0a127 took 1.14 times as long as a19602e, but its
slowest steps were better. The next runs, on the other computer, are of `--seconds 10`, which is too short for a checkpoint.
`bench/BASELINE` took 1.84 times as long as a19602e. With protection off Regrow beat Open MPI, so what it loses is the cost of protection.

| Row | Peer, s | Regrow, s | Ratio | Peer's p99, us | Regrow's | Ratio | Messages/s a rank | Checkpoints |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `named` | 10.43 | 12.27 | 1.18 | 356 | 988 | 2.78 | 31,065 | 0 |
| `named`, `bench/BASELINE` | 10.43 | 22.53 | 2.16 | 356 | 1008 | 2.83 | 16,424 | 0 |
| `named`, protection off | 10.05 | 8.65 | 0.86 | 312 | 391 | 1.25 | 43,489 | 0 |

### Other workloads

    bench/same-cores build wildcard coast zipf reduce timers named-6 one-machine waitany waitsome --seconds 50 --turns 1

| Row | Peer, s | Regrow, s | Ratio | Peer's p99, us | Regrow's | Ratio | Messages/s a rank | Checkpoints |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `wildcard` | 47.10 | 55.92 | 1.19 | 332 | 1008 | 3.03 | 32,247 | 2 |
| `coast` | 58.97 | 63.63 | 1.08 | 420 | 652 | 1.55 |  | 2 |
| `zipf` | 52.60 | 104.54 | 1.99 | 975 | 2673 | 2.74 |  | 5 |
| `reduce` | 42.67 | 51.43 | 1.21 | 379 | 1136 | 2.99 | 25,514 | 1 |
| `timers` | 44.68 | 97.31 | 2.18 | 1223 | 6070 | 4.96 | 18,746 | 3 |
| `named-6` | 48.92 | 67.65 | 1.38 | 410 | 1343 | 3.28 | 24,284 | 2 |
| `one-machine` | 53.13 | 80.12 | 1.51 | 245 | 955 | 3.89 | 36,858 | 3 |
| `waitany` | 45.78 | 55.22 | 1.21 | 312 | 1002 | 3.21 | 32,667 | 2 |
| `waitsome` | 48.34 | 53.71 | 1.11 | 342 | 955 | 2.79 | 33,622 | 2 |

In `timers`, rank 0's timers of computation added up to 24.30 s against the peer's 23.84 s, and those of exchanges to 65.56 s against 19.91 s.
The peer of the next rows is Regrow with protection off.

    bench/same-cores build collector master testall server --seconds 4 --turns 2

| Row | Peer, s | Regrow, s | Ratio | Peer's p99, us | Regrow's | Ratio | Messages/s a rank | Checkpoints |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `collector` | 3.55 | 4.06 | 1.14 | 220 | 1842 | 8.36 |  | 0 |
| `collector` | 3.53 | 3.83 | 1.08 | 211 | 1491 | 7.08 |  | 0 |
| `master` | 5.19 | 13.15 | 2.53 | 344 | 1491 | 4.33 |  | 0 |
| `master` | 5.25 | 12.75 | 2.43 | 332 | 1518 | 4.56 |  | 0 |
| `testall` | 3.97 | 15.20 | 3.83 | 548 | 1685 | 3.08 | 9,801 | 0 |
| `testall` | 3.92 | 15.37 | 3.93 | 548 | 1789 | 3.27 | 9,692 | 0 |
| `server` | 7.20 | 8.80 | 1.22 | 648 | 1015 | 1.57 |  | 0 |
| `server` | 5.65 | 8.97 | 1.59 | 408 | 961 | 2.36 |  | 0 |

### Latency and bandwidth

    bench/same-cores build latency --seconds 3 --turns 3      # also with a build of 7d0a127
    bench/same-cores build pingpong allreduce --seconds 3 --turns 3 --regrow= --regrow='--protection off'

Within a machine, 8 B took 0.92, 0.96 and 0.95 us one way. Open MPI took 0.42, 0.41 and 0.43 us, and 7d0a127 took 3.89, 3.84 and 4.25 us.

These are one-way times between machines, which here means TCP within one computer. Open MPI was slower in its first turn, which flatters that turn's ratios.

| Turn | us | 8 B | 64 B | 1 KiB | 8 KiB | 64 KiB | 256 KiB | 1 MiB | 4 MiB | Worst ratio | Checkpoints |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | Open MPI | 9.03 | 9.09 | 9.73 | 13.42 | 58.76 | 101.40 | 308.73 | 1163.79 |  |  |
| 1 | Regrow | 10.83 | 10.73 | 10.54 | 22.51 | 108.98 | 160.28 | 695.40 | 1970.70 | 2.25 | 3 |
| 1 | protection off | 7.71 | 8.24 | 7.50 | 11.00 | 38.57 | 121.73 | 489.88 | 2166.92 | 1.86 |  |
| 2 | Open MPI | 6.74 | 6.74 | 6.88 | 8.84 | 36.69 | 55.21 | 145.13 | 762.99 |  |  |
| 2 | Regrow | 7.73 | 7.80 | 7.76 | 19.72 | 98.93 | 157.64 | 697.14 | 2010.69 | 4.80 | 3 |
| 2 | protection off | 7.65 | 7.84 | 7.42 | 11.29 | 41.04 | 121.58 | 498.68 | 1892.15 | 3.44 |  |
| 3 | Open MPI | 6.90 | 7.10 | 6.91 | 8.98 | 38.60 | 60.82 | 150.51 | 819.38 |  |  |
| 3 | Regrow | 8.14 | 8.31 | 8.17 | 20.36 | 96.97 | 166.18 | 689.54 | 1956.70 | 4.58 | 3 |
| 3 | protection off | 8.20 | 8.17 | 7.81 | 11.38 | 38.67 | 121.77 | 494.71 | 1953.17 | 3.29 |  |

These are the times of `MPI_Allreduce` on 20 ranks. Regrow is the faster up to 8 KiB, and the slower from 64 KiB.

| Turn | us | 8 B | 64 B | 1 KiB | 8 KiB | 64 KiB | 256 KiB | 1 MiB | 4 MiB | Worst ratio | Checkpoints |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | Open MPI | 58.14 | 57.37 | 65.37 | 165.91 | 284.95 | 819.80 | 2894.86 | 12301.85 |  |  |
| 1 | Regrow | 38.78 | 34.52 | 63.20 | 163.40 | 538.03 | 1481.35 | 4408.43 | 22637.82 | 1.89 | 1 |
| 1 | protection off | 35.42 | 29.44 | 50.87 | 102.66 | 346.08 | 766.95 | 4087.87 | 21719.36 | 1.77 |  |
| 2 | Open MPI | 55.94 | 59.18 | 65.15 | 187.30 | 329.81 | 925.46 | 3158.95 | 12863.67 |  |  |
| 2 | Regrow | 38.74 | 31.38 | 56.46 | 143.28 | 462.01 | 1364.36 | 3494.37 | 20967.62 | 1.63 | 1 |
| 2 | protection off | 37.74 | 29.90 | 52.67 | 109.74 | 295.91 | 847.62 | 3778.55 | 18502.80 | 1.44 |  |
| 3 | Open MPI | 56.46 | 56.11 | 59.99 | 165.69 | 277.81 | 780.64 | 2684.72 | 11621.45 |  |  |
| 3 | Regrow | 36.37 | 35.16 | 55.46 | 157.36 | 464.19 | 1310.79 | 4060.85 | 20583.04 | 1.77 | 1 |
| 3 | protection off | 38.21 | 29.43 | 47.87 | 98.56 | 304.56 | 831.14 | 3559.32 | 18194.70 | 1.57 |  |

### Failures

    bench/same-cores build stall --seconds 200 --turns 1

A machine falls silent at full load, with a spare, at `--checkpoint-every 10s`. One failure falls at random in each tenth of
the interval. The *stall* lasts until rank 0 takes a new step. *Detection* lasts until the machine is declared lost, and
*restore* until its ranks' checkpoints and receipts are on the spare. *Replay* includes loading them.

Two stalls of the ten were over 12 s. Replay took 0.87 of the time that the same work first took. Just after each recovery a step took about 500 us,
against about 290 us in the runs of `named` above, which is not counted as stall.

| Failure | stall s | detection | restore | replay | the replayed work first took |
|---|--:|--:|--:|--:|--:|
| 1 | 7.38 | 3.43 | 0.08 | 3.88 | 4.14 |
| 2 | 8.95 | 3.38 | 0.55 | 5.02 | 6.40 |
| 3 | 4.50 | 3.40 | 0.37 | 0.73 | 1.35 |
| 4 | 13.27 | 3.40 | 0.63 | 9.24 | 10.02 |
| 5 | 5.11 | 3.37 | 0.31 | 1.43 | 2.06 |
| 6 | 8.60 | 3.32 | 0.27 | 5.00 | 5.52 |
| 7 | 6.11 | 3.30 | 0.41 | 2.40 | 3.19 |
| 8 | 12.27 | 3.31 | 0.67 | 8.29 | 9.12 |
| 9 | 10.90 | 3.37 | 0.85 | 6.68 | 7.37 |
| 10 | 11.28 | 3.33 | 0.97 | 6.97 | 7.91 |

## Earlier measurements

**The rest of this page is older**, from when every message passed through daemons, and has not been measured again. Unless another commit is named,
it is of f5a0eb5, with 20 ranks as 5 machines on **32 cores**, 256 MiB of state a rank, the store on tmpfs and a checkpoint every 10 s.
`defaults` is `named` with no `--checkpoint-every`. `bench/all` writes these tables, and [bench/results.txt](../bench/results.txt) has every run.

With those spare cores the yardstick took 0.92 to 1.04 times as long as under Open MPI over TCP. At 9ebaab8 it took 1.43 times as long with none to
spare, and 1.24 times with spare cores but all five machines' stores on one disk, where only one or two checkpoints became durable.

### What protection costs

Bytes that daemons sent to other machines, over the bytes of all messages between ranks. *Receipts* includes the loggers'
answers. *Notices* are all other messages between daemons that carry no payload, flow control among them. *Images* are the
copies of the ranks' own memory, which depend on the interval and not on the traffic.

<!-- table traffic -->
| Over payload bytes | receipts | notices | tails | those three | images |
| --- | --: | --: | --: | --: | --: |
| `named` | 0.9% | 0.0% | 0.0% | 1.0% | 139.6% |
| `defaults` | 0.9% | 0.0% | 0.0% | 1.0% | 69.8% |
| `wildcard` | 1.0% | 0.0% | 0.0% | 1.0% | 139.6% |
| `waitany` | 0.8% | 0.0% | 0.0% | 0.9% | 139.5% |
| `waitsome` | 0.8% | 0.0% | 0.0% | 0.9% | 139.5% |
| `coast` | 4.1% | 0.0% | 0.0% | 4.2% | 270.6% |
| `zipf` | 9.1% | 0.1% | 0.0% | 9.2% | 320.7% |
| `deep` | 1.3% | 0.0% | 0.0% | 1.3% | 107.4% |
<!-- end -->

Memory is the peak beyond the program's 256 MiB, daemons included, averaged over the ranks. Each kind peaks at its own
moment. The bare copy is of 23062d1. A store on tmpfs comes on top. In `zipf` the busiest ranks were not measured apart.
What is neither log nor staging is within its allowance of 32 MiB in every workload.

<!-- table memory -->
|  | extra MiB | of it log | staging | the rest | mean pause ms, each run | longest ms |
| --- | --: | --: | --: | --: | --: | --: |
| `named` | 625 | 358 | 258 | 9 | 94, 87, 89 | 130 |
| `defaults` | 1,080 | 810 | 258 | 13 | 91, 87, 91 | 125 |
| `wildcard` | 616 | 350 | 258 | 9 | 87, 89, 91 | 131 |
| `waitany` | 648 | 380 | 258 | 9 | 89, 86, 85 | 130 |
| `waitsome` | 641 | 374 | 258 | 9 | 87, 87, 89 | 127 |
| `coast` | 468 | 189 | 260 | 18 | 93, 93, 92 | 138 |
| `zipf` | 488 | 202 | 258 | 28 | 87, 87, 93 | 136 |
| `deep` | 736 | 462 | 258 | 17 | 92 | 145 |

A bare copy of 256 MiB takes 78 ms on all ranks at once, and 17 ms on one alone.
<!-- end -->

### Against checkpoints and a relaunch

The real rival is plain MPI and a program with checkpoint code of its own. [Ours](../bench/programs/rival.c) pauses only for
one copy within memory, and ships two more to other machines in the background. After a failure the whole job starts again
from the last checkpoint. It is struck at the same points of the
same interval as Regrow. Each was struck only once for each kind of fault, early in the interval. The stalls are of 3020344.

<!-- table relaunch -->
|  | stall s, each failure | detection | restore | replay or redo | that work first took |
| --- | --: | --: | --: | --: | --: |
| Regrow, killed | 2.0 | 0.3 | 0.1 | 1.6 | 3.1 |
| Regrow, silent | 5.0 | 3.2 | 0.1 | 1.7 | 3.3 |
| Relaunch, killed | 4.5 | 0.3 | 1.8 | 2.4 | 2.2 |
| Relaunch, silent | 7.8 | 3.0 | 2.3 | 2.4 | 2.1 |
<!-- end -->

<!-- table verdict -->
- Time with no failure: Regrow wins, by a factor of 1.05. Regrow takes 37.7 s, and the rival 39.6 s.
- CPU time with no failure: **the rival wins**, by a factor of 1.16. Regrow takes 967.8 s, and the rival 835.2 s.
- The stall at a killed machine: Regrow wins, by a factor of 2.28. Regrow takes 2.0 s, and the rival 4.5 s.
- The stall at a silent machine: Regrow wins, by a factor of 1.54. Regrow takes 5.0 s, and the rival 7.8 s.
<!-- end -->

The rival is given every advantage. Plain MPI never notices a silent machine, so a watchdog ends the job after 3 s without
progress, which is Regrow's own timeout; that would also end a healthy job that took 3 s to write a file. The relaunch is
immediate, with no scheduler's queue, and starts 20 ranks and not thousands. Its checkpoints are not synced to any disk.

The times with no failure are a draw: the ranges of the runs overlap. The rival wins on CPU time and on the slowest 1% of steps.
It was not run on 20 cores, where it would very likely win on time too.

Whatever the figures, the rival keeps no log, needs no daemon, and allows a program that does not repeat itself. But the
program needs checkpoint code that is exact to the bit, and must itself cope with the output that it writes twice.

### Eight real machines

`bench/machines` makes these, and `bench/all` does not. They are medians of three runs by turns, of 64 ranks on eight virtual
machines of 8 cores, at commit 3377473. [The journal](../journal/real-machines.md#against-mpich-on-eight-machines-of-8-cores) has every run.

| | | Seconds | CPU s | Messages a second per rank | Over MPICH (target 1.00) | Over protection off (target 1.10) |
|---|---|--:|--:|--:|--:|--:|
| `named` | Regrow | 211 | 5,823 | 1,892 | 0.88 | **2.46, missed** |
| | protection off | 86 | 2,355 | 4,650 | 0.36 | |
| | MPICH | 241 | 14,608 | 1,660 | | |
| `deep` | Regrow | 146 | 4,947 | 7,961 | 0.63 | **1.72, missed** |
| | protection off | 85 | 2,682 | 13,677 | 0.37 | |
| | MPICH | 232 | 13,873 | 4,993 | | |

The network is slow: a tunnel on the machines' own cores, with a round trip of up to 2 ms. That is hard on MPICH, which spins, so
do not expect its ratio on a fast one. A round of checkpoints takes most of a minute there, and one was nearly always under way.
With none due, protection costs 1.85 and 1.54 times, mostly because the yardstick reads `MPI_Wtime` in every step. These figures are from a build that
[predicted `MPI_Wtime`](../journal/forecast-clock.md). Clocks are now [exact](../docs/limits.md#clocks), which has not been measured there.

### Giving up cores

These figures are of 23062d1.

<!-- table cores -->
| Share of a core | a waiting rank | an idle daemon |
| --- | --: | --: |
| Regrow | 0.0% | 0.4% |
| Open MPI | 100.1% |  |
| MPICH | 100.0% |  |

With 24 ranks of 32 MiB and their 6 daemons on 3 cores, 6,000 steps of `named` took 13.7 s and 41 CPU s, with 1 checkpoint(s). The median step took 1.9 ms, the 99th percentile 6.2 ms and the longest 94 ms. The worst second had 43% of the median second's steps.
<!-- end -->

### What was measured

`relaunch` had one turn. `git show a19602e:docs/performance.md` has the tables of times that the present ones replaced.

<!-- table commits -->
| Commit | Parts |
| --- | --: |
| 23062d1 | `cores` |
| 3020344 | `sizes`, `relaunch` |
| 9ebaab8 | `waitany`, `waitsome`, `deep`, `confined` |
| f5a0eb5 | `named`, `defaults`, `wildcard`, `coast`, `zipf`, `stall` |
<!-- end -->

## Before shares and large logs

The halo benchmark with default settings, when checkpoints were whole copies.
Here five machines share one computer's disk, and each checkpoint writes 15 GiB to it. With the stores in memory and no failure, it takes 0.97.
The contenders ran by turns, on 20 of a virtual machine's 32 cores (AMD EPYC).

| `bench/same-cores build --turns 1 --touch-memory` | Open MPI, s | Regrow, s | Ratio | Slowest 1% of steps | Messages/s a rank |
|---|--:|--:|--:|--:|--:|
| `losses --seconds 30` | 28.55, 29.35 | 63.59, 86.66 | 2.23, 2.95 | 3.32, 3.11 | 22,706, 14,931 |
| `named --seconds 45 --regrow='--store tmpfs'` | 43.60, 44.40 | 42.28, 42.72 | 0.97, 0.96 | 1.80, 1.77 | 38,287, 37,918 |

These runs are short, with two checkpoints each. A third of each was cut off at 175 s, while other tenants took the host's cores.
The runs that replaced these were of 52e214b3 for `losses`, and of 66ae782b for the rows with no loss.
They are longer, so a loss weighs less in them, and the two ratios are not a measure of the gain.
