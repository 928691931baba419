# Real machines

One computer cannot show a restore on another kernel's address layout, a link that really falls silent, or a disk that loses
power. These runs were on virtual machines with round trips of 1 to 2 ms and no shared file system. Each had a copy of the
job directory and ran `regrow node JOB --name NAME`; one also ran `regrow attach`. All used k = 3 and the default timeouts.

## One machine destroyed

Seven machines of 4 cores, one of them a spare, at about commit fdddc22:

    regrow init JOB --hosts hosts -n 32 --checkpoint-every 5s -- ./halo -s 10000 -w 200000 -p 2500 -a

One was destroyed after step 2,500. Its five ranks caught up on the spare 2.6 s after the verdict, the longest step took 6.2 s,
and every line was MPICH's.

## Sixteen machines in four racks

Twice, with two jobs running at once, these happened in turn: a machine lost power and came back with its old disk; machines were
paused and cut off for 10 to 15 s, two at once among them; one disk was held to 1 MiB/s and 10 operations a second; a machine
could hear but not send; two racks were cut off from the other two for 12 or 20 s; and a rack of four went for good.

| Commit | Cores each | Job | Restarts | Outcome |
|---|---|---|---|---|
| f9e347c | 2 | the yardstick with wildcards, 24 ranks, 100,000 steps | 15 | every line as under Open MPI |
| f9e347c | 2 | `tests/programs/orphans.c`, 32 ranks | 19 | no orphan |
| 8fdc2a6 | 4 | `audit/programs/traffic.c`, 24 ranks, 2,500 steps | 15 | `audit/check` finds promises 1 to 5 held, over 340,821 messages |
| 8fdc2a6 | 4 | the yardstick as above, 32 ranks, which ended before the last two faults | not counted | MPICH's `RESULT` |

| Fault | Declared lost after | Redundancy back after a further |
|---|---|---|
| loss of power, with the machine answering again at once | 0.6 s | 0.3 to 1.1 s |
| pause or cut | 3.4 to 3.9 s | 0.8 to 4.4 s |
| a rack | 3.2 to 3.9 s | 0.8 to 3.1 s |
| half of the machines cut off | never: the job waited, and restarted nothing | |

## What they showed

No bug. But steps were slow: a median of 4 ms on 4 cores, and 5.4 ms (83 ms for the slowest
1%) on 2 cores. The machines' network runs on those same cores, and ranks and daemons look for work for 200 us before they sleep.
That was our guess at the cause. Later, on 8 cores, [no spin at all was no faster](data-path.md#spinning), while receipts
written after delivery made a step of 1.3 ms one of 3.7.

A checkpoint never had to be read back after a loss of power, since a daemon that restarts discards its store. So these runs say
nothing about whether `fsync` is called in the right places.

## Against MPICH, on eight machines of 8 cores

Commit 3377473, 64 ranks with 256 MiB each, k = 3. **Regrow with protection takes 0.88 of MPICH's time on `named` and 0.63 on
`deep`. But that is 2.5 and 1.7 times its own time without, against a target of 1.10.**

    bench/machines pack KIT ADDRESS... --workload named=50000 --checkpoint-every 10s
    bench/machines pack KIT ADDRESS... --workload deep=29000 --checkpoint-every 10s

The two workloads ran at once, each on its own eight virtual machines (AMD EPYC). Their network is a tunnel that runs on the
same cores, with a round trip of up to 2 ms, and its speed varies from one cluster to the next. It is hard on MPICH, which spins.
Contenders took turns, and every run printed MPICH's `RESULT`. CPU seconds are those of the whole machines.

| | steps s | CPU s | messages/s per rank | p50 us | p99 us | max ms | checkpoints |
|---|--:|--:|--:|--:|--:|--:|--:|
| `named`, Regrow | 205.4 | 5,823 | 1,948 | 3,643 | 11,293 | 1,714 | 3 |
| | 236.1 | 5,919 | 1,694 | 3,645 | 36,978 | 717 | 4 |
| | 211.4 | 5,820 | 1,892 | 3,540 | 14,781 | 984 | 4 |
| protection off | 86.0 | 2,403 | 4,650 | 1,415 | 5,243 | 142 | |
| | 82.5 | 2,355 | 4,846 | 1,355 | 3,952 | 495 | |
| | 89.9 | 2,353 | 4,450 | 1,429 | 4,908 | 1,014 | |
| MPICH | 235.0 | 14,272 | 1,702 | 3,000 | 24,691 | 1,004 | |
| | 242.6 | 14,712 | 1,649 | 3,077 | 24,807 | 2,845 | |
| | 240.9 | 14,608 | 1,660 | 3,056 | 24,284 | 2,447 | |
| `deep`, Regrow | 153.8 | 5,033 | 7,543 | 4,786 | 14,221 | 640 | 3 |
| | 145.7 | 4,947 | 7,961 | 4,400 | 14,048 | 946 | 3 |
| | 138.5 | 4,825 | 8,374 | 3,956 | 12,968 | 2,138 | 3 |
| protection off | 93.0 | 2,787 | 12,477 | 2,428 | 21,112 | 907 | |
| | 84.1 | 2,682 | 13,793 | 2,246 | 21,164 | 359 | |
| | 84.8 | 2,616 | 13,677 | 2,128 | 20,773 | 932 | |
| MPICH | 240.4 | 14,284 | 4,826 | 6,277 | 26,039 | 1,008 | |
| | 226.9 | 13,492 | 5,114 | 5,716 | 26,485 | 898 | |
| | 232.4 | 13,873 | 4,993 | 6,001 | 26,504 | 1,004 | |

Short runs on the same machines, in which no checkpoint falls due, divide the cost. These are seconds:

| | Regrow | protection off | MPICH | Regrow over off |
|---|---|---|---|--:|
| `named`, 2,000 steps | 5.33 5.74 5.71 | 3.25 3.01 3.09 | 8.92 9.27 9.69 | 1.85 |
| `deep`, 1,200 steps | 5.43 5.13 5.02 | 3.41 3.34 3.19 | 10.86 10.52 9.85 | 1.54 |

- **Between checkpoints, most of the cost comes with `MPI_Wtime`,** which the yardstick reads in every step. On another cluster,
  with `rdtsc` in its place, protection cost 1.20 and 1.05 times in two pairs of runs. [A wider tolerance](forecast-clock.md#on-a-slow-network)
  for its forecasts removed half of that cost, and is in these figures. More `--clock-slack` helps a little: with 30 ms the
  median step of `named` was 2,037 and 2,103 us, against 2,436 to 2,576. What the rest is has not been found.
- **A round of checkpoints costs `named` about 17 s and `deep` about 7 s** (calculated from the two tables). Each machine
  sends 4 GiB, and that takes 40 to 70 s here, so rounds followed each other without a break whatever the interval.

## Two at once, with forecasts

At commit 6dfc6aa, the yardstick with wildcards ran as 64 ranks on eight machines with no spare and a checkpoint every 3 s. One machine
lost power while its neighbour was cut off for 8 s. Their 16 ranks were restarted on the other six, and the `RESULT` was that of a run
with protection off.

## A switch that takes the file server with it

On 22 virtual machines with a shared job directory, the audit cut all racks from each other and from the file server for 40 s. Every daemon
exited. Having no quorum, each had looked in the job directory for news of the job's end, from its main loop, and its watchdog took that
wait for a dead disk. Every earlier partition had left the job directory within reach. Now that look has a thread of its own, and so
does the daemon's log, which is usually on the same server.

## A daemon that came back before its file server

Of three machines that were cut off together, from the file server too, one did not return as a spare. Its daemon exited with 2, and its log, on
that server, had no reason. So the cause on that machine is not known. But a daemon that was given up ran its own command again, and that
took every error for a mistake of the user's. Each of these ended the old daemon with 2, in private mounts and networks on one computer:

| For a moment | It said |
|---|---|
| the job directory is on a FUSE mount that has lost its server | `Transport endpoint is not connected` |
| the job directory is not mounted | `is not a job directory` |
| the working directory was on a mount that has been replaced | `cannot find job` |
| `regrow` itself is out of reach | `the system refused: No such file or directory` |
| the name in `--address` cannot be resolved | `Temporary failure in name resolution` |
| the address is not the machine's yet | `Cannot assign requested address` |

With each, the daemon now joins. By reading, the same went for the library, the store, Slurm's log and the announcing of an address. A call that hung
instead of failing had the watchdog end the daemon with 70, and one that failed could let it join a later leg than its own.

A list of errors that pass would have missed three of the six, which are `ENOENT`. So the rule is about the command: one that has worked is not wrong.
Only a new process that cannot read the job directory has to go by the error, having no other way to know. Each try is an `exec`, because a start
that fails halfway leaves threads and sockets. The tries are bounded, or a daemon whose job directory was deleted would stay for ever.

## Lanes, carried clocks and coded checkpoints

None of the three had run on separate machines. One computer cannot answer these questions: its machines share cores, a disk and a
kernel, and a round trip takes microseconds.

1. What do protection and a checkpoint cost now on five machines of 8 cores, where a checkpoint of 256 MiB a rank cost 15 to 43 s?
   Five is the fewest for k = 3. Three more serve as spares, and make three racks possible.
2. Does that cost grow with the number of machines? On one computer it seems to, but [the shared cores explain most of that](scale.md#do-the-pauses-overlap).
   64 machines of 8 cores give each rank a core, and have eight racks, full replica sets and trees of more than one level.
3. Does a job of over 4,096 ranks on 1,000 machines survive the loss of one, of two and of a rack, with default settings? On one computer
   that many daemons need a longer failure timeout. One core each is enough to answer it.

The machines were virtual (AMD EPYC where we looked), with round trips of 1 to 2 ms through a tunnel that runs on their own cores. **The pace varied
by a factor of two or more within a run, with protection off too.** All jobs had default settings and no shared file system. The trials are those of
`bench/scale`, and stalls are the longest gaps between rank 0's progress lines.

### Five machines of 8 cores

Commit b089a400, 40 ranks of 256 MiB. `estuary` is the uneven code with timers, and `noise` the halo benchmark. These are seconds of steps, by turns:

| | On | Off | MPICH | On over off | On over MPICH |
|---|---|---|---|--:|--:|
| `estuary`, 60,000 steps | 168, 191, 148 | 132, 179, 107 | 246, 253, 205 | 1.27, 1.07, 1.38 | 0.68, 0.76, 0.72 |
| `estuary`, 5,000 steps, no checkpoint | 9.3 | 11.5 | 23.6 | 0.81 | 0.40 |
| `noise`, 5,000 steps, no checkpoint | 9.9 | 11.7 | | 0.85 | |
| `noise`, 60,000 steps, with no reference for its answer | 124 | | | | |

So the targets of 1.10 and 0.60 are missed. The short runs no longer show a cost of reading clocks, which was 2 to 3.5 times. The long runs
were meant to have several checkpoints, but Regrow chose long intervals, and only one became durable in each. A job's age counts from the packing of the kit, so the later turns chose 188 s where the first chose 106.

The checkpoint of noise sent 344 MiB a rank, or 1.34 images. That run took 8.7 s more than its usual pace explains, and the daemons put the cost at 7.5 s.
For `estuary` their figures were 2.7 to 3.8 s in four runs, and it sent 89 MiB a rank on the median machine. The changing pace hides that
cost from the outside. In two of its three runs, a capture sent 150 MiB, and we do not know why. A rank's longest pause was 1.0 to 1.5 s.

| Run | Fault | Declared lost | Caught up | Stall | Redundancy back |
|---|---|--:|--:|--:|--:|
| `estuary-losses`, 192 s, three spares | a silent machine at 70 s | 3.5 | 11.9 | 12.2 | 11.9 |
| | another at 140 s | 3.5 | 16.2 | 17.6 | 26.9 |
| `noise-by-hand`, 320 s, six machines in three racks and two spares | a machine's packets dropped | 3.5 | 10.7 | 11.4 | 10.7 |
| | then a rack's, as that machine returned | 3.4 | 25.7 | 26.1 | **97.3** |

Both answers were right. The second was compared with `sequential.c` afterwards, because its run without faults never began: one machine took no part,
probably since the cut had broken the script's own connection to it.

**A bug: the daemons sometimes took a checkpoint to cost 31 or 49 ms,** where its pause alone was 0.9 s and other machines measured 4 to 9 s. The shortest
interval calls the round, so one such sample asked for a round every 15 s. A pause of more than one tick ended the sample. That was mended before the run on 500.

### 64 machines of 8 cores

Commit 1614afc6, 512 ranks of 256 MiB in eight racks, 9,000 steps of `estuary`. There was time for one turn only. All four runs printed the same answer.

| On, with one checkpoint | Off | MPICH | On, losing a machine at 20 s and a rack of eight at 40 s |
|--:|--:|--:|--:|
| 82.2 s | 69.2 s | 110.8 s | 175.1 s |

That is 1.19 of protection off and 0.74 of MPICH, both within the range of five machines. So no growth shows, but these runs could not see one of 0.05.

The machine stalled the job for 5.9 s. The rack stalled it for 43 s: no checkpoint was durable yet, and its 64 ranks replayed no faster than they first ran.
`status` took 0.05 s, and 1.4 s at worst. The run had the bug above, and eight checkpoints.

**The run with losses failed its check that no survivor restarts.** Regrow found a sound machine to run at 60% of the others' speed, and
[moved its ranks](../docs/rebalancing.md#slow-machines) to a spare, which took 19.7 s. A rehearsal of the next trial came through its first two faults, and was cut short in the third for lack of time.

### 500 machines of 2 cores

1,000 could not be had. Commit 919235b8, 4,800 ranks of 32 MiB on 480 machines in 30 racks, and 20 spares. The halo benchmark ran flat out,
at 360 messages a second a rank, stalls included. A first run of 1,500 steps with no fault was right, and took its first step after 3.0 s. Then, in 9,000 steps and 200 s:

| Silent | At | Declared lost | Stall | Redundancy back |
|--:|--:|--:|--:|--:|
| 1 | 55 s | 3.3 | 10.9 | 11.0 |
| 2 | 110 s | 3.5 | 14.3 | 15.4 |
| 16 | 165 s | 3.6 | 19.7 | 20.9 |

The answer was that of `sequential.c`, and no healthy machine was declared lost. Three targets were missed:

- **This run failed the same check.** Again a machine ran at 60%, and its ten ranks were moved, which took 16.2 s.
- The one machine's ranks were restored after 6.7 s and replayed for 4.3, so the stall was the replay and 6.6 s, against 6.
- `status` took 0.26 s at the median, and 2.3 s at worst, against 2.

A move for slowness is documented, and happens once a day at most. The check is older than it, and was left as it is. Neither run shows whether the move gained anything.
