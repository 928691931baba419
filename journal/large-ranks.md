# Ranks whose checkpoints do not fit in memory

**Decision:** where two generations of checkpoints do not fit in memory, the logs get twice what they want or hold, and the copies get the rest (`Room::limit_of_pool`).
A stall does not count towards the logs' rate (`node/src/tuner/demand.rs`). **The target of 1.10 for ranks of 1 GiB is missed, and cannot be met on the computer that measures it.**

## The problem

`bench/same-cores build losses --state 1024 --seconds 60 --turns 1` took [2.15 times Open MPI's time](where-the-time-goes.md#twenty-ranks-on-one-computer), and nobody knew why.

The same job ran with `REGROW_LOG=debug`, while `regrow status --json`, `/proc/meminfo` and `/proc/diskstats` were read every few seconds. The computer had 32 cores, 125 GiB and one virtual disk, which wrote 0.4 GiB a second, with bursts of 1.8.
Twenty ranks of noise take 20 GiB, their staging 20, and each generation of shares 33. Their logs grow by 0.6 GiB a second. The steps alone take about 54 s.

## Where the time went

This is dcfbaf2f on a quiet host, with its memory touched, and the row's own loss after 13% of the steps. It took 133.5 s, so **the first touch of memory was not the cause,** as had been guessed.

| Seconds | What happened | Lost |
|---|---|--:|
| 9 to 23 | The loss, and a replay from the start. The stall lowered the logs' rate, so budgets fell from 1.3 GiB to 0.4, and that brought on a checkpoint during the replay. It went to memory | 14 |
| 30 to 91 | The logs, now 0.5 GiB, asked for the second. It had no room, and took 61 s to reach the disk. The logs filled within 12 s, and spilled 14 GiB to that same disk | about 25 |
| 92 to 120 | Full logs asked for the third at once, and ranks stood still until it was durable | 27 |
| 124 to 133 | The last rank's exit, and then the daemons', waited behind the fourth | 9 |

**The budget fed on itself.** Copies got whatever the logs' rate did not call for, and full logs lower that rate. In another run, with a loss at 75%, the survivors' budgets fell from 1.0 GiB to 0.1 during the stall.
They spilled all that they held, to make room for copies, while the successor's replay waited 35 s for the disk.

On a host that gives a first touch 1.5 GiB a second, the same job took 172 s and over 200. `--touch-memory` had touched only 96 GiB of the 110 that this job uses, and now touches 95% of what is free.

## The limit

This is *calculated*. A machine has M = 11.1 GiB for logs and copies, since the rest is ranks, staging, transfers and [slack](memory-budget.md). A generation is G = 6.7 GiB. Its logs grow by r = 0.124 GiB a second, and its fifth of the disk writes d = 0.08 to 0.11.

With P for copies, each checkpoint writes G - P/2. Logs must last for two checkpoints, so (M - P) / 2r seconds of steps lie between them. A long run therefore takes at least

    (r / d) (2G - P) / (M - P)

times as long as its steps. **If 2G is more than M, that is least with no copies in memory at all:** 1.35 to 1.9 here, before any loss. One generation in memory makes it 1.7 to 2.3.
That is why the last release, which had no pool, did better. The target needs about 185 GiB, or a disk for each machine that is at least twice as quick as the logs grow.

[All or nothing](checkpoints-in-memory.md#wrong-guesses) is still wrong for a program that sends little, since its logs outlast the disk anyway. So the logs' traffic decides.

## What it gains

Each figure is one run on a quiet computer, in seconds, with the time of the program's result in brackets. Every answer was the same. Open MPI took 57 to 63 on other days.
The first two columns ran by turns. The last ran on another computer, whose steps were about 8% slower.

| The loss comes after | Before | Logs get twice as much | **And stalls do not count** |
|---|--:|--:|--:|
| 13% of the steps | 133.5 (127.9) | 102.4 (98.2) | 102.0 (87.6), 113.4 (96.3) |
| 75% | 166.6 (164.4) | 156.3 (141.1) | 163.9 (157.8) |

In the second column the stall still halved the logs' rate, and they spilled. With the rule about stalls no rank waited for its log after the early loss, but the exit took what the steps had gained.
**After a late loss there is no clear gain.**

## What is left

- **A late loss costs a minute either way.** The last checkpoint is still on its way to the disk, so most of the run is replayed, and the successor's log spills behind that checkpoint. Replay could use the slack, but then its ranks could not double.
- **The exit waits for a disk that deposits have filled,** if the job directory shares that disk. The last rank waited for up to 7 s, and in three of the five runs with these changes a daemon then waited 11 s to write its exit record, and gave up.
  Deposits go on until that record is written, though the job has ended. **Ending them with the job is the next step,** and should gain about 11 s. It was not tried.
- A checkpoint that waits for the disk is timed at its whole length, 61 s, so the next interval was 184 s. The logs ask long before that.
- The pause of 0.4 s and a deposit into memory, of 3 to 4 s for the first, are [as before](cost-on-full-cores.md#every-target-and-what-stops-it).
