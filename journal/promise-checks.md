# Checks of the frozen promises

Each run of [`audit/frozen/check`](../audit/frozen/README.md) against the [promises](../audit/frozen/PROMISES.md) is entered here, newest last, by someone who
wrote none of the fixes. Each run takes a new seed. A promise that is broken is a bug, even if it is a known issue.

## 7481b8d, when the list was frozen

There were 253 runs of 54 scenarios with many seeds, on a heavily loaded computer: 340 jobs, 3,494 faults, 82,127,468 recorded messages and 4,382 incarnations.
No message was lost, repeated, reordered or changed.

| Verdict | Promises |
|---|---|
| broken | P2, P3, P6, P7, P9, P14, P16, P17, P18, P31, P39, P42, P44, P49, P53 |
| broken, as shown by other cases than these scenarios | P30, P55, P56, P58 |
| held in part | P57 |
| not checked | P59 |
| held | the other 38 |

## 7481b8d again, with seed 270105

This was the checker as it was frozen: `--seed 270105 --minutes 0 --jobs 3`, in 7 minutes on four cores of a busy computer. There were 55 runs, of which 13 were bad and none undecided:
75 jobs, 654 faults, 16,225,059 messages and 870 incarnations. The same 15 promises were broken, P30, P55 and P59 were not checked, and the rest held, P57 and P58 in part.
Each bad run showed a bug that was already known:

| Scenarios | Promises | What happened |
|---|---|---|
| `tee-with-archives` | P2, P7, P39, P42, P49 | the log of `tee` ended at the first archive |
| `zombie-writes-late` | P2, P7, P9, P17 | a machine that had been replaced woke, and overwrote a file |
| `script-watched-by-pid` | P2, P7 | a script went on too early, and wrote an empty result |
| `replay-stalls`, `replay-stalls-with-full-logs` | P2, P3, P6, P7, P14, P16 | the whole job stood still after one failure |
| `lost-during-a-child`, `lost-after-the-program`, `lost-with-a-mapping` | P2, P7 | one failure halted the job |
| `stop-after-a-recovery` | P31, P44 | lines were printed twice |
| `link-that-mends` | P3, P18 | a healthy machine was replaced |
| `bystanders-with-full-logs` | P3, P6, P16 | survivors stood still for 2.7 s |
| `summary-of-repeated-losses`, `trust-can-lose` | P53 | the summary counted 9 lost machines for 94 |

## The checker is tightened

| Before | Now |
|---|---|
| A job could stand still for 12 s, and for 90 s if it said `running` | 6 s in either state, unless packets were dropped of late. `storm-without-intervals` has no periodic checkpoint that could end a stall |
| Any fault excused any number of losses of its machine, for 15 s | A kill or a pause excuses one. A silence of under 1.5 s excuses none, and a longer one only for 6 s. `short-silences` tries that |
| A missing copy of a checkpoint had to be found in 10 s, and `can_lose` was not looked at | 3 s. `copies-that-cannot-be-made` holds the repair up, and looks |
| A silent logger could cost 1 s | Also no more than 0.15 s in both of two silences, plus twice the noise of the computer |
| The archive that was damaged could be an unfinished one | It is the newest valid one, and `resume` must pass it over |

No limit was loosened and no load changed. One false alarm was removed: a job that had printed all its lines, and then ended with a wrong code, was also blamed for its output.

There are 23 new scenarios, in `edges.py`. Seventeen fail at 7481b8d, as they should (seeds 270200 to 270202), and so also break P30, P43, P47, P52 and P58. Six hold there: `storm-without-intervals`,
`short-silences`, `late-leavers`, `copies-that-cannot-be-made`, `rotting-store` and `storm-of-budgets`.

To look for false alarms, 41 of the older scenarios were run at 7481b8d with the tighter checks and seed 270300, at a load average of up to 140 on 32 cores. Five were bad, each for a bug in the table above.
One of those, in `storm-wide`, was a stall that lasted 37 s.

## 9f65886 and 3296089, during the fixes

Each was one pass over all 78 scenarios, with `--minutes 0 --jobs 4`, in 7 to 8 minutes on four cores of a busy computer. Neither showed a new bug. P55 and P59 were not checked.

| Commit | Seed | Bad runs | Jobs | Faults | Messages | Broken |
|---|---|--:|--:|--:|--:|---|
| 9f65886 | 270400 | 23 | 108 | 823 | 12,406,928 | P2, P3, P6, P7, P9, P11, P16, P17, P18, P30, P31, P37, P38, P39, P42, P43, P44, P47, P52, P53, P58 |
| 3296089 | 270500 | 15 | 108 | 820 | 11,004,468 | the same, but for P38, P39 and P43 |

These were bad at 3296089: `aborts`, `bystanders-with-full-logs`, `data-of-others`, `datatypes`, `hung-stores`, `late-stdin`, `link-that-mends`, the three `lost-*` halts, `script-watched-by-pid`,
`stop-after-a-recovery`, `summary-of-repeated-losses`, `trust-can-lose` and `zombie-writes-late`.

At 9f65886 `forged-records` was undecided, since a clock that it had set back by a second was not caught. Presumably the reading before it was older than that.
The forged reading is now one nanosecond less than the one before, which is harder to catch, and is caught.

Six scenarios were then run at 4f7c1df, with seed 270600. `aborts`, `datatypes`, `hung-stores` and `rotting-store` held, and `data-of-others` and `late-stdin` were still bad.

## 7a1c34f and f73738e, after the fixes

Each was one pass over all 78 scenarios, with `--minutes 0 --jobs 4`, on a busy computer. None was undecided, and neither showed a new bug. P55 and P59 were not checked, and P57 and P58 only in part.

| Commit | Seed | Bad runs | Jobs | Faults | Messages | Broken by Regrow | Also reported, and explained below |
|---|---|--:|--:|--:|--:|---|---|
| 7a1c34f | 270700 | 6 | 110 | 819 | 10,602,532 | P2, P3, P6, P7, P18 | P30 |
| f73738e | 270800 | 7 | 110 | 814 | 11,006,214 | the same | P1, P10, P11, P20, P31, P44, P48, P53 |

Five were bad in both, and those bugs are open: `link-that-mends`, `zombie-writes-late` (which now halts), `lost-during-a-child`, `lost-after-the-program` and `lost-with-a-mapping`.

**`hung-stores` was bad at 7a1c34f, at a load average of about 650 on 32 cores.** It allows 60 s for a recovery and 50,000 deliveries. The recovery took 30.4 s, and the ranks then made 1,270 deliveries a second where 1,700 were needed.
The same job was then run twice side by side, with the store hung and without, and the rates were taken over the same 20 s. So it was the load that slowed the ranks, and the scenario is unchanged.

| Deliveries a second | Store hung | Not hung |
|---|--:|--:|
| f73738e, at a load average of 105 | 4,000 | 3,900 |
| 7a1c34f, on two cores with 28 busy loops | 720 | 530 |

The 30 s are not the load's doing. A spare that holds a copy itself waits 10 s for that, before it asks another vault. That fetch then waits its 20 s for the same store. Without the hang, the recovery took 0.2 s.

**`ghosts-of-a-leg` was bad at f73738e, and the scenario was wrong.** A leg that wakes may restart a rank of its own in the second before its daemons leave. The judge took that process, which began last, for the new leg's history.
It happened once more in 18 runs, with the record kept. Without that one process, the record passes the judge and the files are right.
The scenario now sets aside as many such records as the old leg's claims show restarts, and judges the rest as before. With a rank of the old leg killed to provoke it, there were 7 such restarts in 24 runs, and 8 in 32 at 7481b8d. All held.

**`commands` was bad at f73738e, and the scenario was wrong.** `regrow kill --machine` returns half a second before the machine fails, as at 7481b8d. The rank was killed within that time, and failures that overlap count as one.
The scenario now waits for the loss before it kills the rank, and still demands "survived 2 failures". It held in 8 runs.

**"The port was still taken 3 s after its daemon was killed"** was reported twice under heavy load, by `scripts` and `replay-stalls`. Those records were not found, and it did not happen again, so its cause is not known.
No change since 7481b8d starts another process from the daemon, or hands a listening socket on. In 67 kills at load averages of 100 to 200, some of the daemon alone, the port was free within 0.09 s, as soon as the daemon's last thread had ended.

### The older audit at f73738e

All 192 scenarios of `audit/run` were run once, in four parts: 3,324,089 recorded messages and 4,383 restarts. 191 held, and every forged record was caught.

**`held-other-order` waited in vain for a checkpoint, and the scenario was wrong.** It looks for a marker in the stores. All three copies had it, but in a block whose bytes had been shuffled for compression, which has not changed since 7481b8d.
That could also have hidden a checkpoint that left too early. `held.c` now keeps the marker in a second form too, which reads the same after a shuffle.
The seven `held` scenarios were run with that, and held.

## a72a70a, with seed 270900

This was one pass over all 78 scenarios, with `--minutes 0 --jobs 4`, in 7 minutes on eight cores of a busy computer. Five runs were bad and none undecided:
110 jobs, 845 faults, 13,907,807 messages and 1,270 incarnations. No message was lost, repeated, reordered or changed, and all 15 forgeries were caught. It showed no new bug.

| Verdict | Promises |
|---|---|
| broken | P2, P3, P6, P7, P18 |
| held in part | P30, P57, P58 |
| not checked | P55, P59 |
| held | the other 49 |

| Scenarios | Promises | What happened |
|---|---|---|
| `link-that-mends` | P3, P18 | a healthy machine was replaced |
| `zombie-writes-late` | P2, P6, P7 | a machine that had been replaced finished a write, and the job halted. The scenario looks at the file only after exit 0, so this says nothing for P9 or P17 |
| `lost-during-a-child`, `lost-after-the-program`, `lost-with-a-mapping` | P2, P7 | one failure halted the job |

A first start with this seed was given up after 40 runs, all undecided. The build had been copied with `cp -L`, which makes separate files of the library's links,
and jobs halted as they started, for having two copies of it. A job also halts in such a copy of 7481b8d.

### An independent review of the three corrections

**`held.c` (012df89) is stricter than before.** The old marker stays, no MPI call lies between the two forms, and one search serves both for a checkpoint that leaves too early and for one that must arrive.
In a model of the shuffle, the second form read as the marker at each of the 481 places within a block of 4 KiB. `held` and `held-other-order` held.

**`commands` (e37e30b) is as strict.** It demands the same exit codes and the same summary, and now also that the machine is seen to be lost. At 7481b8d, `docs/watching.md` already said that failures that overlap are one,
so the old scenario could blame a right summary.

**`ghosts-of-a-leg` (e37e30b) is right to set records aside, but is slightly less strict: its filter can hide an extra process of the new leg.** It reads only the old leg's claims, so the new leg cannot raise the allowance.
But it compares numbers, and does not ask which leg a record came from. A copy of the scenario was given these faults just before the filter:

| Fault in the new leg | With no restart in the old leg | With a forged claim of the old leg for that rank, and no record to match |
|---|---|---|
| A rank is killed, and restarts | caught, by the events | caught, by the judge |
| A rank has an extra record, and no event tells of it | caught | **not caught** |

So two things must meet in one rank: the old leg restarts it and that process ends between opening its claims and its first record, and the new leg has an extra process which no event reports and no history descends from.
What such a process did to files, stdout or the messages of others is still judged. In 20 runs with a rank of the old leg killed, the old leg restarted one once, and claims and records were equal in number for all 120 ranks.

**That filter has since been taken out,** so `ghosts-of-a-leg` is again exactly as strict as it was. It raises a false alarm in about one run of 20, when the old leg restarts a rank.
A sound filter must know which leg each record came from.

## 91cd4c9, with seed 271001

This was one pass over all 78 scenarios, with `--minutes 0 --jobs 4`, in 8 minutes on four cores of a busy computer. Five runs were bad and none undecided:
110 jobs, 819 faults, 15,775,718 messages and 1,241 incarnations. No message was lost, repeated, reordered or changed, and all 15 forgeries were caught.
The five are those of a72a70a, for the same reasons, and they break P2, P3, P6, P7 and P18. P30, P57 and P58 held in part. `replay-stalls`, as it was frozen, held in ten more runs of 50 losses each.

A new scenario, `bystanders-of-a-silent-rank`, also breaks P16: see [the silent vault](bugs/silent-vault.md#still-open).

### The checks are mended

**"The port was still taken" was the checker's mistake.** A killed daemon's sockets stay open until its last thread has ended, for which that thread needs a core, and may have to come back from a disk.
The checker saw only the first thread, and its own measure of the load stays low, since the kernel prefers a thread that mostly sleeps. With one thread of the daemon behind 900 busy loops,
the old checker made that very complaint in 2 runs of 2, and measured a delay of 0.06 s. The two first cases left no record, so it is inferred that they were the same.
The 2 s now count from when every killed process has ended. That held in 2 runs of 2, and a port that another process held for 4 s was still caught.

**`ghosts-of-a-leg` knows each record's leg.** A record's name now has the session of its process, which is that of its daemon. Only the records of new processes in the old leg's sessions are set aside,
and those processes must be gone. With the old leg's ranks killed to provoke it, all 45 runs held, with 6 such restarts. An extra record in the new leg was caught, though a claim of the old leg was forged to match.

**The audit's `ticking-clock` would have passed a clock that stood still.** It excused a successor until its clock had caught up, and a run could be shorter than the resolution.
A successor is now excused for the readings of about two seconds at most, each rank is judged for three times the coarsest resolution, and `MPI_Wtick` may not exceed that. Three clocks that stand still are among the forgeries.

**`tests/programs/intervals.c`** allowed a resolution of 70 ms, compared only neighbouring readings, and always asked first. It now allows the 67.1 ms that the documents give, bounds how far a clock is behind,
and has a second test that asks last, where the resolution may be 1,074 ms. Its first bound of 1 us still holds for rare readings, and with protection off. A ticking clock cannot meet it.

**An independent review read these four changes, and found each as strict as before.**

- The port's check excuses only the time that the kernel takes to end a killed process. One that never ends makes the run undecided, and never right.
- `ghosts-of-a-leg` sets aside no record of the new leg, and none of a process that the old leg had before its pause. Whatever a restarted ghost did to the new leg would still show in that leg's records and files.
- `ticking-clock` and `intervals.c` only gained conditions. Clocks have since become exact by default, and `no_clock_ticks_unless_the_user_allows_it` holds those to the first bound of 1 us again.
- `ticking-clock` now gives `--clock-slack`, which left the audit without a fast loop under the default options. `exact-clock` is that loop, with the same kills and a bound of 1 us.

`bystanders-of-a-silent-rank` and `store-too-small-for-the-least-log` are unchanged, and are no longer expected to fail.

## cf15f3f and 289f543, during the second batch of fixes

Each was one pass over all 79 scenarios, with `--minutes 0 --jobs 4`, on a busy computer. None was undecided, and neither showed a new bug. The first also had two runs of the model below.

| Commit | Seed | Bad runs | Jobs | Faults | Messages | Broken |
|---|---|--:|--:|--:|--:|---|
| cf15f3f | 271002 | 5 | 113 | 882 | 9,646,802 | P2, P3, P6, P7, P16, P18 |
| 289f543 | 271003 | 4 | 111 | 837 | 14,264,066 | P2, P3, P6, P7, P16 |

`lost-during-a-child`, `lost-after-the-program`, `lost-with-a-mapping` and `bystanders-of-a-silent-rank` were bad in both, and `link-that-mends` in the first. `zombie-writes-late` held in both.

**P55 was broken at 91cd4c9,** under a private Slurm on one computer. Of the five `slurm-` cases of `tests/reproducers/batch/check`, two held. `slurm-batch-host-is-shut-down`, `slurm-batch-host-comes-back`
and `slurm-deputy-keeps-a-halted-job` were bad, as the known issues said. The project's own 19 tests under Slurm and sshd passed at cf15f3f.

**P59 held in part, and the halo exchange may have become a little slower.** `bench/same-cores build named --seconds 30 --turns 1 --touch-memory` was run three times for each commit, by turns, on a quiet computer with 32 cores.
The promised 0.97 is for runs of 80 s, and ranged from 0.93 to 1.00. The 512 machines were not tried.

| Commit | Time over Open MPI's | The 99th percentile of steps over Open MPI's |
|---|---|---|
| 7481b8d | 0.95, 0.97, 0.94 | 1.79, 1.90, 1.87 |
| cf15f3f | 1.01, 0.97, 0.99 | 2.08, 2.02, 2.07 |

**A Fortran model with netCDF showed no bug.** It was written for this check, and is not kept. It had history files of three formats, restart files that it renamed, linked and deleted, direct access, scratch units, MPI-IO,
timers and OpenMP, and ran under seven kinds of wrapper. Machines were killed, paused, cut off, drained and shut down, and came back with old or empty stores, between stops and power cuts. Its files and output were compared, byte for byte,
with a run with protection off, except that a log which several ranks append to was sorted first, and a file of timings was checked only for its steps.
There were 193 jobs, 3,352 faults and 514 resumes, at 91cd4c9, cf15f3f and 289f543. All were right but four, which the check itself spoiled: a wrapper closed the rank's descriptors, and three waited for the machines of an earlier leg.

## c430aee and 6f896af, after the second batch of fixes

All checks ran side by side on 32 cores, at a load of 130 to 400. **None showed a new wrong answer, lost file, hang or halt.** No run was undecided.

| Commit | Seed | Bad runs of 81 | Jobs | Faults | Messages | Broken |
|---|---|--:|--:|--:|--:|---|
| c430aee | 271100 | 4 | 113 | 789 | 7,784,208 | P2, P7; and P3, P6 by the stray signals below |
| 6f896af | 271101 | 1 | 113 | 844 | 5,115,882 | P2, P7 |

`lost-with-a-mapping` was bad in both, and is a known issue. **The whole of `audit/run`** ran at c430aee, with 5.1 million recorded messages and 4,447 restarts. Of its 193 scenarios 189 held.

**Six jobs lost a rank or a daemon that their checks had not struck:** `files-and-archives`, `short-silences` and `shutdowns`, and the audit's `relays-large`, `crowd-idle` and `crowd-storm`.
All six losses fell within 35 s, and one daemon logged a SIGHUP. During that minute another experiment on the same computer sent SIGHUP and SIGKILL to process ids that it had looked up seconds before, and ids came round in seconds.
That is the likely cause, though no sender was traced. Nothing of the kind happened at any other time. The three frozen scenarios held with the same seed afterwards, as did `crowd-storm`.
Five of the jobs survived with the right answer, and the audit gave up on `crowd-storm`. The audit counted its promises 4, 10, 12 to 14, 37, 38, 40 and 42 as broken for these.

**`full-vaults` was a race, and has been replaced.** It broke the audit's promise 8, and did so at 91cd4c9 too under the same load. Its job halts once its stores have been full for 20 s, twice its `--wait-for-machines`,
and on a busy computer the steps before room is made take longer than that. The job now waits for 180 s. The old limit also bounded the time from making room to a durable checkpoint, to what was left of the 20 s, so the scenario
now demands 10 s for that. It took 0.5 to 1.1 s in three runs, in each of which room came after over 20 s. The workload and all other conditions are unchanged. An independent review read the change and found it as strict. That a job does not give up early is tested in `crates/protocol/tests/machine/checkpoint_replicator.rs`.

**Of 173 reproducers from independent reviews 169 were right at c430aee,** against 150 of 174 at 91cd4c9. The one with 512 ranks, `halo-stands-still-after-a-loss`, was not run.
Three of the four are known issues: `lost-with-a-mapping`, and the two of `own-system-call`. `slurm-deputy-keeps-a-halted-job` once said that the job did not halt, kept no log, and was right three times.
It kills four nodes in turn. With pauses of 0.7, 1.5 and 3 s between them it says the same, because the job survives on the last three machines.

**Of 18 older reproducers 17 were right, and `timers` ran into its limit of 120 s in two runs of three.** It was right at 91cd4c9, in 82 and 84 s under the same load. That is the [cost of exact clocks](bugs/timers-under-ticks.md#cost):
4,000 of its steps took 11 s with protection off, 21 s at 91cd4c9, 29 s at c430aee, and 20 s there with `--clock-slack 10s`, in one run each. The readings were right.

## 31d060f, after the last fix

The checks ran side by side on 32 cores, at a load of 75 to 165. No run was undecided. P55 and P59 were not checked.

| Commit | Seed | Bad runs of 81 | Jobs | Faults | Messages | Broken |
|---|---|--:|--:|--:|--:|---|
| 31d060f | 271200 | 1 | 113 | 818 | 11,511,454 | P2, P7 |

The bad run was `lost-with-a-mapping`, which halts, and is a known issue. **All 18 older reproducers passed,** `sharedscratch` by a halt that it allows. `timers` took 115 s of its 120, at a load of 144 to 165.
Wrappers that were tried by hand showed that [code 0 can still come with an empty file](bugs/leftovers-are-killed.md), which is not fixed.

## 4cbc498, before the third batch of fixes

This was one pass over all 81 scenarios, with `--minutes 0 --jobs 4`, in 8 minutes on four cores of a busy computer. No run was undecided.
No message was lost, repeated, reordered or changed, and all 15 forgeries were caught.

| Commit | Seed | Bad runs of 81 | Jobs | Faults | Messages | Broken |
|---|---|--:|--:|--:|--:|---|
| 4cbc498 | 271300 | 1 | 113 | 806 | 8,716,239 | P2, P7 |

The bad run was `lost-with-a-mapping`, which halts, and is a known issue. P30, P57 and P58 held in part, and the pass does not check P55 and P59.

**The audit's `full-vaults-then-loss` had the same race as `full-vaults`, and has been replaced.** Its job halted once its stores had been full for 20 s, and on a busy computer 14 s had passed when room was made.
The job now waits for 180 s. The old limit left at most 17 s from making room to durable checkpoints, since the 150 steps before that take 3 s or more. So the scenario now demands 15 s for that, which includes the recovery.
It took 2.4 to 3.5 s in three runs. The workload, the faults and all other conditions are unchanged.

**`halo-stands-still-after-a-loss`, with 512 ranks and six lost racks, was right ten times running,** in 64 to 93 s each on eight shared cores. **P55 held:** all five `slurm-` cases were right, once each, under a private Slurm on one computer.

**New programs in C++ and Python showed new bugs.** They were written for this check, and are not kept. They had about 90 habits between them: work stealing, probes, cancels, splits, persistent and nonblocking collectives, MPI-IO, HDF5,
`std::filesystem`, threads, numpy, pandas, SQLite and LAMMPS. Their files and output were compared with a run with protection off, after kills of ranks and machines, stops and power cuts. Some also met pauses, cuts, drains and old or empty stores.

| Bug | Promises |
|---|---|
| [A resume changes which file is the newest](bugs/times-after-a-resume.md), and the job exits with 0 and a wrong answer | P2, P42, P44, P45 |
| [A timed wait for a thread makes a replay halt](bugs/readings-in-a-timed-wait.md) | P2, P7, P35 |
| [A race to rename a new file refuses a resume](bugs/race-to-rename-refuses-a-resume.md) | P44, P45 |
| A stop was refused, once, as the ranks closed a file with `MPI_MODE_DELETE_ON_CLOSE` | P43 |

The other habits held in 63 random storms, with 1,303 faults and 103 resumes. A progress bar of tqdm, and numba with `parallel=True`, make a named semaphore. That is a writable shared mapping, so one failure halted those jobs.

## 126e2b07, before the last batch of fixes

Each check made one pass over its scenarios, with `--minutes 0`, on 32 shared cores at a load of 100 to 550. No run was undecided.
No message was lost, repeated, reordered or changed, and all 15 forgeries were caught. P55 and P59 were not checked, and P57 and P58 held in part.

| Checker | Seed | Bad runs | Jobs | Faults | Messages | Reported as broken |
|---|---|--:|--:|--:|--:|---|
| `audit/frozen/check` | 281100 | 1 of 81 | 113 | 843 | 8,394,587 | P7, P30 |
| the same, as it was first frozen | 281100 | 1 of 55 | 75 | 703 | 6,368,739 | P53 |

`lost-with-a-mapping` held in both, as did the other scenarios of clocks, mappings and files. The README's known issues still break promises, in ways that these scenarios do not try.

**`hung-stores` missed a limit of time, which is put down to the load.** It wants 50,000 deliveries to each rank within 60 s. The recovery took 20.5 s, which is the documented wait for a machine's own store,
and the ranks then went on at about 750 deliveries a second, at a load near 200. They had reached 31,800, with 38 to 61 checkpoints each and a `can_lose` of 2. The scenario held in three further runs with the same seed, at a load near 140.
It is unchanged, and can miss its limit again on a computer that is as busy.

**`commands` met a race in the first checker.** That killed a rank before the job had noticed the loss of a machine, and wanted a summary of two failures. It got "1 failure (1 machine lost, 1 rank crashed)",
and [failures that overlap are one](../docs/watching.md#time-lost). The checker in `audit/frozen` waits for the loss, and held.

**The whole of `audit/run`** had 3.9 million recorded messages, 4,392 restarts and 327 resumes. Of its 193 scenarios 192 held, and no promise was broken. `same-pid` did not draw the old pid often enough to be checked, and held when it was run alone.

**An independent review found two replaced checks as strict as before.**

- `full-vaults-then-loss`, in 1bee5ac0, has the same workload and faults. Its 15 s for durable checkpoints are less than the 17 s that the old wait left at most. Like `full-vaults`, it would no longer show a job that gives up after a part of its wait.
- The check of P36, in 910184a4, now demands a tick of at most a microsecond, which takes the tick's share out of its tolerance. `clock-slack` allows an error of a microsecond where `ticking-clock` allowed a second, and excuses no reading after a restart.
  It no longer runs on for three of the longest ticks after the restart, which only that tolerance had needed.

**A new load that checks itself found nothing in the core.** It was written for this check, and is not kept. Every message depended on all that its sender had seen, in 26 patterns: wildcards, polls, matched probes, cancels, freed receives, synchronous sends,
collectives in the background, floods, messages longer than the log, and over 65,536 readings of a clock in a row. Its 90 jobs had k of 1 to 3 and logs from 1 MiB, and met 1,806 rounds of faults: kills, pauses, cuts, resets, drains, stops, power cuts, killed consoles,
and stores that were full, wiped or damaged. In one, 151 machines were lost before a paused one woke. All ended with 0, with every message, line and file right. Three more were given up, because the script had asked for a stop before its resume had begun.

**One new bug was found by reading.** A message's checksum is taken before a checkpoint that falls in its send, and its bytes are copied afterwards. So a signal handler that sets a flag which the program broadcasts can halt the job with no failure, or halt a resume (P44, P58).
MPI forbids changing a buffer during its send, but programs do end on a time limit in that way.

## 451a1db8, after most of the last batch of fixes

This was one pass over all 81 scenarios, with `--minutes 0 --jobs 4`, in nine minutes on 32 shared cores at a load of 140 to 210. No run was undecided.
No message was lost, repeated, reordered or changed, and all 15 forgeries were caught. P30, P57 and P58 held in part, and the pass does not check P55 and P59.

| Commit | Seed | Bad runs of 81 | Jobs | Faults | Messages | Broken |
|---|---|--:|--:|--:|--:|---|
| 451a1db8 | 281200 | 1 | 113 | 762 | 6,274,380 | P2, P7 |

The bad run was `lost-with-a-mapping`, which halts, and is a known issue. **Of 174 reproducers from independent reviews 173 were right,** those under Slurm included. The other was `lost-with-a-mapping` again.

**Of 18 older reproducers 16 were right,** `sharedscratch` by a halt that it allows. The other two missed limits of time, which is put down to the load. Neither was tried on a quiet computer.

- `timers` ran into its 120 s. It then took 117 s, beside 116 s for a build from before the batch, with the right readings.
- `collector` allows protection to take 1.5 times as long. It took 1.7 to 2.4 times in four runs, while the older build passed three.
  In twelve further runs of each by turns, the medians with and without protection were 1.36 and 0.95 s, and 1.74 and 1.10 s for the older build. Single runs varied by a factor of two.

**Wrappers that were tried by hand showed bugs that these scenarios do not try.** They were open at this commit.

| Bug | Promises |
|---|---|
| [Two Pythons that a script starts at once](bugs/offset-shared-with-python.md#an-independent-test) often halt the job with no failure | P58 |
| After a failure, a Python that had run beside another prints its line twice, and the job exits with 0 | P2, P42 |
| After a failure, a script reads the wrong line of a file that it shares with a Python in the background, and the job exits with 0 | P2, P42 |
| Replay makes again a file that [an own call had made, and the program had removed](bugs/own-system-calls.md), and the job exits with 0 | P2 |

## 1eac2b08, after the last batch of fixes

This was one pass over all 81 scenarios, with `--minutes 0 --jobs 5`. No run was undecided, and the pass does not check P55 and P59.

| Commit | Seed | Bad runs of 81 | Jobs | Faults | Messages | Broken |
|---|---|--:|--:|--:|--:|---|
| 1eac2b08 | 281300 | 1 | 113 | 830 | 22,375,906 | P2, P7 |

The bad run was `lost-with-a-mapping`. The only later change to Regrow undid [a fix that could lose an update](bugs/lock-and-an-earlier-command.md).

## 8e0675e8, before the final fixes

All checks ran side by side on 32 shared cores, at a load of up to 925. **None showed a wrong answer, a lost file or a hang.** No message was lost, repeated, reordered or changed, and every forgery was caught.

| Commit | Seed | Bad runs of 81 | Jobs | Faults | Messages | Broken |
|---|---|--:|--:|--:|--:|---|
| 8e0675e8 | 291000 | 1 | 113 | 801 | 6,404,180 | P2, P7 |

That was one pass, with `--minutes 0 --jobs 3`, and no run was undecided. The bad run was `lost-with-a-mapping`, which halts, and is a known issue. P30, P57 and P58 held in part, and P59 was not checked.
The README's other known issues still break promises, in ways that these scenarios do not try. **P55 held:** the 17 cases of a batch system or a failing file server that were bad at 7481b8d were right, once each, the five under a private Slurm among them.

**Of the 193 scenarios of `audit/run` 190 held at the first try,** with 2.5 million recorded messages, 4,361 restarts and 327 resumes. It has no option for a seed, so a copy added 291000 to each scenario's own.
After 26 scenarios the busy disk proved too slow. The six that were then under way were begun again, and they and the rest ran in tmpfs, in six parts.

- **`set-aside` failed in both of two runs, and broke the audit's promises 48 and 66.** It wants a resume to go on though somebody else has made a file in a directory of the job's. [Since f87b95c0](bugs/resume-cuts-another-jobs-lines.md) that is refused, as the documents say and P45 allows,
  and the scenario had not followed. Its other conditions held without that file, with the file moved away after the refusal, and with `--accept-wrong-files`, which set it aside.
- `archive-unsynced-leaver` missed its 90 s for 20 steps, before its first fault, and so broke 20, 53 and 61. That is put down to the disk: it had just made step 18, and had written 33 archives. In tmpfs it held, in 27 s.
- `same-pid` did not draw the old pid often enough to be checked, and held when it was run alone.

The run without failures that `crowd-rack-dense` is compared with could not write its records in a tmpfs of 6 GiB. Both were run again on the disk, and held.

**The four cases that can be right by luck were each right ten times running.**

| Case | How |
|---|---|
| `openmp-timers-and-a-printed-time`, `openmp-many-readings` | on two shared cores |
| `halo-stands-still-after-a-loss` | on eight shared cores, in 87 to 108 s each |
| `replay-stalls-with-full-logs` | with seeds 291001 to 291010, in 49 to 91 s each |

**Two new programs, in C and Fortran, showed no new bug.** They were written for this check, and are not kept. They used rounding modes, masks, limits, protected and remapped memory, shared offsets, links, listings, attributes, locks, stdin, MPI-IO, freed requests and datatypes,
held mutexes, coroutines, plugins, commands, Fortran's records and a large stack, under six kinds of wrapper. Their output and files were compared with a run with protection off. There were 28 jobs, with over 360 kills, shutdowns, pauses, drains, stops and power cuts, and over 100 resumes.
Of those jobs 25 were right, and one ran into the check's own 400 s as it made step 148 of 150. Two halted, since a failed rank had run a command that inherited an `eventfd`. That breaks P2 and P7, and is a [known limit](../docs/limits.md#what-cannot-be-restored).

## a51bda8c, after the last batch of fixes

This was one pass over all 81 scenarios, with `--minutes 0 --jobs 6`, by a tester who wrote none of the fixes. No run was undecided. P30, P57 and P58 held in part, and the pass does not check P55 and P59.

| Commit | Seed | Bad runs of 81 | Jobs | Faults | Messages | Broken |
|---|---|--:|--:|--:|--:|---|
| a51bda8c | 292000 | 1 | 113 | 785 | 5,343,390 | P2, P7 |

The bad run was `lost-with-a-mapping`. Jobs that were tried by hand showed [one more halt](bugs/main-thread-ends-first.md). The only later change to Regrow [fences a paused leg after a backup was put back](bugs/renamed-directory-fenced-nobody.md#what-a-second-tester-found).

At d473c8b0, 173 of 174 reproducers from independent reviews were right, and the other was `lost-with-a-mapping`.
At d473c8b0, simulator seeds 50,000,000 to 51,000,000 broke no promise.
At 8e0675e8, one job lost 84 machines and came to the right answer (`tests/chaos --endure 84`), and no seed failed in 10,124 random programs of file calls (`tests/random-files --programs 10000 --seed 900000 --jobs 4`).

**The audit's `set-aside` was replaced,** since it demanded a resume that is now refused on purpose. An independent review found that it no longer showed that a stranger's file beside the job's own causes no refusal. That was added, and a second review accepted it.

## f6776b80, after the last fix

This was one more pass over all 81 scenarios, with `--minutes 0 --jobs 4`. No run was undecided, and the bad run was `lost-with-a-mapping`.

| Commit | Seed | Bad runs of 81 | Jobs | Faults | Messages | Broken |
|---|---|--:|--:|--:|--:|---|
| f6776b80 | 293000 | 1 | 113 | 890 | 16,033,024 | P2, P7 |

On this commit the demonstration gave the same bits, and `tests/chaos --endure 84` the right answer. The whole of `audit/run`, and the long run of random programs, were last made on 8e0675e8.

## 480fad1c and 43898a87, with fences and doubts

The checker wrote none of Regrow's code. **No run gave a wrong answer or hung, and none was undecided or overloaded.** No message was lost, repeated, reordered or changed, and all 15 forgeries were caught in both full passes.
The first two checks had four and eight cores of a computer whose load was up to 209. The last had eight, beside the whole test suite.

    audit/frozen/check build --seed 301000 --minutes 0 --jobs 3
    audit/frozen/check build --seed 302000 --minutes 12 --jobs 5 doubt-outlives-everything unwatched-helper ranks-keep-their-variables fenced-starts \
        clocks-across-resumes stores-fill-up scripts shutdowns-under-a-script files-and-archives files-and-zombies locks shared-files children \
        late-stdin first-moments last-moments consoles stop-and-resume crash-and-resume storm-everything time-limit
    audit/frozen/check build --seed 303000 --minutes 0 --jobs 5

| Commit | Seed | Runs | Bad | Jobs | Faults | Messages | Broken |
|---|---|--:|--:|--:|--:|--:|---|
| 480fad1c | 301000 | 82 | 2 | 114 | 820 | 9,927,082 | P2, P6, P7 |
| 8a6cf82e, those 21 scenarios | from 302000 | 154 | 0 | 279 | 1,095 | 15,968,261 | |
| **43898a87, after the last fix** | 303000 | 88 | 2 | 126 | 799 | 13,284,405 | P2, P7 |

Each bad run was a halt after one failure:

| Scenario | At | Why |
|---|---|---|
| `lost-with-a-mapping` | both passes | a known issue, as before |
| `zombie-writes-late` | 480fad1c | a0955dbc had deleted the repair of a frozen machine's late write. The scenario was left as it was, d550c07a put the repair back, and it held at 43898a87 |
| `lost-after-the-program` | 43898a87 | last lines that have made a directory no longer run again. The last release survived that. It is given up on purpose, and still breaks P2 and P7. At 480fad1c it halted too, but the scenario had been changed to accept the halt, which a review undid |

At 43898a87, P30, P57, P58, P66 and P68 held in part. P55, P59, P67 and P69 to P75 were not checked, and the other 58 held.
Three scenarios count as `ok` a halt or a doubt that the design now demands: `fenced-starts`, `unwatched-helper` and `doubt-outlives-everything`.
Those cases [fall short of P2 and P7](../audit/frozen/PROMISES.md#given-up-since-the-list-was-frozen) too, and so do several that have no scenario.

**P60 to P75 were added after the first pass,** with six scenarios for doubts, fences, a rank's variables, clocks across a resume, and full stores. Their first trial had seed 300000, at 480fad1c.
Five held. `clocks-across-resumes` was wrong: after a resume on three machines it waited for the eight of the first leg. It now forgets those, and held with the same seed. An independent review found that line sound.
At 6e84a789 three of the six are bad, and the other three stop at a field that `status` lacks. So those three have not been shown to catch a fault.

After two more small fixes, `audit/frozen/check build --seed 304000 --minutes 0 --jobs 6` at 24a9b3ef gave the same verdict: 88 runs, the same two halts, none undecided, 908 faults and 10,667,679 messages.

## b23e4000, with carrying and logger lanes

The checker wrote none of Regrow's code. **No run gave a wrong answer or hung, and no survivor was restarted or depended on a message that was undone.** None was undecided, and all 15 forgeries were caught.
The pass took ten minutes on four cores of a computer whose load was about 100.

    audit/frozen/check build --seed 410000 --minutes 0 --jobs 6

| Commit | Seed | Runs | Bad | Jobs | Faults | Messages | Broken |
|---|---|--:|--:|--:|--:|--:|---|
| 7b56931b and one later build, mostly the 16 new scenarios | 400000 to 404013 | 128 | 9 | 142 | 1,431 | 16,748,057 | P10, P83 |
| **b23e4000** | 410000 | 104 | 3 | 143 | 981 | 9,213,737 | P2, P7, P10 |

At b23e4000, `lost-with-a-mapping` and `lost-after-the-program` halted, as before. P30, P57, P58, P66, P68, P77, P78, P80 and P81 held in part.
P55, P59, P67, P69 to P75 and P85 to P87 were not checked, and the other 62 held. P76 to P87 are new.

**Carrying breaks P10, on purpose.** In `sent-before-saved`, ranks with two loggers go on sending what they read from clocks. It holds with `REGROW_RECEIPTS=daemon`, and was five of the nine early bad runs.
P1 holds for the receipts of deliveries, as the first promises define them. It does not if a reading, a poll or the choice of `MPI_Waitany` counts as one.
The older scenarios are unchanged, and now and then report that against P1 and P10. `storm-zombies` did with seed 403005: two ranks of a machine that was paused and replaced had exchanged a message that the replay sent otherwise.

**`regrow archive` gave up within 3 s when one machine was lost** (P83), in both runs of `chosen-archives` with seed 400000. It now tries for longer, and held with that seed and five more.

**The new scenarios were corrected twice after a bad run,** both with seed 400000. Neither record was kept, so the causes are inferred from the events.

- `observers-lose-racks` found undone messages between ranks of a rack whose daemons were paused, which P76 allows. Such a message now passes only if the machines at both ends were struck between the same two repairs, and no history has it.
  That is weaker than the older check, which `deliveries-outlast-their-holders` keeps for the same faults. The full pass excused 23 streams so.
- In `observers-fail-in-recovery`, a successor was paused as it started, and woke after it had been replaced. The judge took it for the last. It is now told the processes that `status` names at the end.

**Four deliberate bugs were each caught,** with seeds from 401000. The first two were tried before those corrections, and caught by halts, which those do not touch.

| Bug | Caught |
|---|---|
| a gather finds nothing | in 5 of 5 scenarios, each within 15 s |
| k-1 holders make a receipt safe | in 4 of 5 runs of `observers-lose-machines` |
| holders need not span two racks | in 1 of 3 runs of `observers-lose-racks` |
| one answer on a logger lane is enough | by `withheld-on-lanes`, but in none of 6 runs with failures |

The whole check was repeated at 69831725, after the last fixes, with seed 420000. Of its 104 runs the same three were bad: `lost-with-a-mapping`, `lost-after-the-program` and `sent-before-saved`.

## 66ae782b, with shares and moves

| Commit | Seed | Runs | Bad | Jobs | Faults | Messages | Broken |
|---|---|--:|--:|--:|--:|--:|---|
| aad87f6d, ea67a6d8 and dc02c87a: two whole passes, and more of the 17 new scenarios | 500000 to 504000 | 315 | 11 | 445 | 3,020 | 50,386,944 | P1, P2, P3, P6, P7, P10, P16 |
| **66ae782b** | 510000 | 121 | 3 | 169 | 1,177 | 21,631,118 | P2, P7, P10 |

The same three scenarios as before were bad in each whole pass. At 66ae782b, 69 promises held, 13 held in part, and 17 were not checked. P88 to P102 are new.
No new scenario found a fault in Regrow. They were not tried against deliberate bugs in it, but one flipped bit in a rank's ballast is caught. The other five bad runs were these:

- **A paused machine held up bystanders for its whole 2 s** (P3, P6, P16), in `bystanders-of-a-silent-rank`, twice. A share on its way there kept its siblings waiting.
  At aad87f6d that scenario was bad in 8 of 16 runs. After the fix, bfdc759c, it was bad in none of 14 runs with six at once on eight cores.
  With eight at once on a computer at a load of 250, it was still bad in 3 of 24, with 1.1 to 1.2 s against a limit of 1 s. Those stalls ended during the pause, once coded checkpoints with whole tails were stored.
- `racks` (seed 502000) met an undone message between two ranks of the rack that was cut off. P76 allows that, and the older scenarios report it against P1 and P10.
- `observers-wake-late` (seed 502000) saw no record for 6.7 s. A rank was replaying the 1,959,267 polls that it had missed during an earlier outage. The check is unchanged.
- `user-signals` (seed 500000) was the checker's mistake. A rank moved just before the end, and the judge took its predecessor for the last. It now follows the move, and `moves-at-the-end` is bad without that.

## 1b8a8b88 and two later builds, before release 0.2.0

The checker wrote none of Regrow's code. **No run gave a wrong answer or hung, and no survivor was restarted.** The whole pass took 15 minutes on four busy cores, before the checker was changed.

    audit/frozen/check build --seed 600000 --minutes 0 --jobs 4

| Commit | Seeds | Runs | Bad | What ran |
|---|---|--:|--:|---|
| **1b8a8b88** | 600000 | 121 | 5 | all the old scenarios: 169 jobs, 1,170 faults and 12,732,487 messages |
| 1b8a8b88 | 600000, 601000 | 7 | 0 | the new ones for coupled programs, receipts, stale and slow shares, and `files-on-nfs3` |
| ad30dd90, with loans | 602000 | 6 | 0 | long messages, large logs, shares and 24 machines |
| 7df1f67e, which carries the receipts of file calls | 603000 to 604000 | 20 | 0 | `findings-in-files` 19 times, and `frames-on-nfs4` |

`lost-with-a-mapping` and `lost-after-the-program` halted, which breaks P2 and P7. `sent-before-saved`, `racks` and `storm-other-k` break P10.

**The last two were also reported against P1, and that was the judge's mistake.** It blamed P1 for any message that was undone, without asking why. P1's receipts are those of deliveries.
The judge now compares the dead sender with its rank's history, and names the first event that differs. `racks` was repeated with that seed to get a record, and was bad again.
All five of its undone streams lay within a rack that had failed, and each sender first differed in a reading of a clock. `storm-other-k` did not recur, so its cause is only inferred from its load.
Such a run is still bad, for P10. Any other cause counts against P1, now also in the scenarios that excuse undone messages.
P1 would be broken if the order in which `MPI_Waitany` returns named receives counted as a delivery's receipt, since that is carried too.

With two loggers, each of seven kinds of wildcard stopped ranks that carry readings, and the same ranks went on without wildcards. All 17 new forgeries were caught, and the old 15.

Two new scenarios were at first undecided by mistakes of their own: the emulated user could not read the build, and `forged-observers` lacked a file and then used one job directory twice.
Three emulators at once on four cores took 1.5 s a step, so two were ended: `files-on-nfs4` and `frames-on-nfs3` have not yet run to their end.

## 5f432b2b, the candidate for release 0.2.0

An independent check after the last fixes, while the full test suite loaded the computer. **On NFS 4.2 a rank read wrong bytes, in a job that ended with 0.** No run hung or was cut short, and no survivor was restarted.

| `audit/frozen/check build` with | Runs | Bad | Undecided |
|---|--:|--:|--:|
| `--seed 610000 --minutes 0 --jobs 5`: 188 jobs, 1,370 faults and 23,343,066 messages | 132 | 5 | 1 |
| `--seed 611000 files-on-nfs4` | 1 | 1 | 0 |
| `--seed 612000 frames-on-nfs3` | 1 | 0 | 0 |

These runs kept no records. The repeats below had the same seeds and were made to get some, and change no verdict. No test was changed.

- **`files-on-nfs4` breaks P2, P7, P9, P32 and P42.** Rank 3 read other bytes than it had written to its own slots of a common file, in turns 38 to 42 and perhaps more. The final files matched the recorded writes. The cause is not known. One repeat read wrong bytes too.
- `lost-with-a-mapping` and `lost-after-the-program` halted (P2 and P7), and `sent-before-saved` breaks P10, all as before.
- `withheld` is newly bad, and is reported against P1 and P10. With two loggers, ranks went on passing results of `getrandom`, whose receipts are now carried (P103). That breaks P10, and P1 only if those count as receipts. Its cases with files and wildcards held.
- `observers-wake-late` is reported against P1, P10 and P79, for an undone message of unknown cause. So were 2 of 10 repeats. In all three of their streams, one incarnation's `MPI_Test` of a named receive succeeded where the other's missed and it read the clock.
  That is a poll, which P76 allows. The client does not record a miss, and since 04e3de71 the judge excuses only two events of one kind. The first run's cause is inferred from these.
- `forged-baton` was undecided, also when repeated. Its job ended after one step, too soon for the forgery to show.

Two changes to tests were reviewed. 04e3de71 only narrows what the judge excuses. ae67c07d checks that a job still runs before its machine is woken, which shows as well as before that the fault fell within the run.
The frozen list covers each section of the guarantees. This pass checked nothing of 16 promises: P55, P59, P67, P69 to P72, P74, P75, P85 to P87, P94, P95, P101 and P102. P104 has no scenario of its own either.

### What followed

The rank with wrong bytes had been restarted on a survivor, and read what it had written 16 turns earlier. The one on the spare read correctly. An NFS client keeps its pages of a file while
any of its processes has that open for writing, so opening it again refreshed nothing. In 09f7c3b3 a successor syncs and drops those pages when it takes up a file, or first reads one that it has opened itself.
`tests/emulated/run build own-slot` read old bytes in both ways before that, and passes with it. The cost, a fresh read after each open by a restarted rank, was not measured.
Reading past the cache for good would also cover a page that a neighbour writes at that moment, but would make every small read a request. It was not tried.

Receipts of files and of `getrandom` [hold sends again](runs-of-writes.md#carrying-what-a-file-call-has-found), from 2bf8dddc.

| Commit | Command | Result |
|---|---|---|
| 919235b8 | `cargo run --release -p regrow-sim -- --seeds 70000000..71000000` | no promise broken |
| 5f432b2b | `tests/chaos --endure 84` | the right answer, and nothing grew |
| 5f432b2b | `tests/random-files --programs 4000 --seed 910000 --jobs 3` | 4,064 programs right |
| 09f7c3b3 | `scripts/demo build` | the same bits |
| 09f7c3b3 | `audit/frozen/check build --seed 611000 files-on-nfs4` | right |
| 09f7c3b3 | `audit/frozen/check build --seed 620000 --minutes 0 --jobs 7`, in an independent check under load | of 132 runs, the two known halts and `sent-before-saved` were bad, and `forged-baton` undecided |

Only the quick part of MPICH's suite was run. An independent review found three checks that had become looser: `random-files --nfs` leaves out programs that delete open files,
a log may be mapped further ahead than its test allowed before, and the simulator's check of carrying forgets sooner in jobs of over 64 ranks.
