# Tests on a slow machine

## The problem

The same commit passed `make test` on a calm machine, and failed four tests on one whose host took half of its cores. That run took 56 minutes instead of 26.
Other tests had failed once each under heavy load. Every failure was traced to its cause.

| Test | Cause | Change |
|---|---|---|
| `promises::orphans::two_neighbours_killed_together` | No hang. It had recovered in 2.1 s, and was past 90% of its 1,500 rounds when the wait for its end ran out | The queue books a core for every four ranks of a job with ten or more, and each tenth that a program reports is an event to wait for |
| `memory::budget::logs_leave_room_for_a_field_...` | The test was wrong, as below | Replaced |
| `companions::a_failure_halts_the_job_if_a_trusted_helper_...` | The shell's child had not started the helper by the first capture, so it had the script's name, and was not trusted. The job halted, with other words | The script waits until the helper runs |
| `tuning::known_issue_messages_that_wait_...` | It passed the bound only by what was under way when the rank throttled its senders, which was too little on a slow machine | The senders' logs fill, which is the documented cause |
| `memory::a_checkpoint_with_no_image_is_taken_again_...` | It waited for two whole copies of each image, 320 MiB, where shares take 246. Tails of 90 or 180 MiB made up for that in 59 runs of 60 | It waits for a second checkpoint of each rank, and for the shares |
| `faults::outages::a_rank_moves_to_a_spare_...` | It waits out five minutes, and had been run with `REGROW_TEST_PATIENCE=200` | None |
| `binding::a_second_job_avoids_the_core_...` | A rank was on a core outside `--cpu-set`. The tests' cpuset was shrunk during that run, which is the likely cause. It was not reproduced | None |

The 1,539 shortest tests were then run over four times at a load of 0.95, and two failed once each.

| Test | Cause | Change |
|---|---|---|
| `scripts::a_time_limit_around_the_program_ends_the_job` | A fault of Regrow's. `timeout` signalled a shell that had just ended, which was taken for a question about a failed rank's script. It showed in 7 of about 300 loaded runs | A parent may signal its own dead child. None of about 280 loaded runs then failed. An independent test found no wrong result, but did not strike between a failure and the parent's end after a checkpoint |
| `timed_waits::a_wait_for_the_clock_that_only_replay_makes_...` | Not found. The job halts where it should end with a doubt, in 1 of 120 loaded runs | None. It is among the known issues |

In a later whole run, `batch::launching::daemons_that_have_left_srun_...` read a file of its own script's between its making and its write. The file had the right code a moment later, and now gets its name only then.

## The peak that seemed to be forgotten

The first guess was that the daemon missed the peak. It did not. The test shows it a `/proc/meminfo` that always has 400 MiB free, and the daemon adds what it holds itself: 80 MiB of staging and 43 MiB of log.
So the right budget after a field of 300 MiB is 168 MiB, and the test waited for less than 100. It passed only if it looked while the budget was still that of the time with the field.
Otherwise the peak, of the job's first seconds, was rightly forgotten, and the budget rose to 390 MiB.

The new test looks only after two checkpoints without the field, and allows for what the rank's log and staging hold.

## Why `orphans.c` is slow

Each of its rounds is a chain of wake-ups through ranks and daemons, and waits for the slowest of 32. Where every core is taken, a wake-up can wait out another process's slice, of 3 to 4 ms.
Such a job keeps few cores busy just because it is starved. The four were recorded at two cores each, and so started together, beside the emulated computers.

The first guess was `sched_yield`, which gives a computation a whole slice that no message can end. [The patch](patches/dear-offers.patch) has ranks and daemons sleep at once while offers are that dear.
These are seconds for 100 rounds, by turns, on a part of a busy computer, beside six endless loops:

| Setting | Ranks, machines, cores | Before | With the patch | With slices of 0.1 ms instead |
|---|---|---|---|---|
| all in one group of the scheduler | 6, 3, 6 | 1.9, 2.1 | 1.3, 1.3 | |
| | 12, 6, 6 | 5.9, 5.7 | 2.1, 2.2 | |
| each daemon and each loop in its own, as with autogroups | 10, 5, 10 | 4.2, 3.8, 2.7 | 3.0, 4.3, 2.9 | |
| | 20, 5, 10 | 5.9, 5.0, 5.8 | 5.0, 6.4, 6.8 | |
| | 10, 5, 10 | 2.9, 3.4, 2.9 | | 2.8, 3.5, 2.9 |
| | 20, 5, 10 | 5.0, 4.3, 6.1 | | 4.4, 5.0, 6.4 |

So the guess holds only within one group. The tests run with autogroups, and a scheduler gives jobs cores of their own. Neither change was kept.

## Other limits

Six tests demand an event within 8 to 60 s, and some had come near that. To wait for 600 s would let a product pass that takes minutes.
They keep their limits, but the time for which the job's most starved process waited for a core, by `schedstat`, is added. On an idle machine that is next to nothing.
The first version added that of all threads. An independent check found that this could outrun the clock.

A gray store is well again once it syncs 4 MiB in 250 ms, four times in a row. Its test thus timed the real disk, and now has the store in memory.

## The watchdog

A longer limit for every wait would find each hang later, and would still be a limit on speed. Counting any output as progress would miss a livelock that prints.
So in the wait for a job's end only `done N%` counts, and only if N has risen. The wait for lanes, which took 230 s with short messages under load, likewise has eight steps.
A job that stands still or circles for 600 s fails as before.

## Checked by an independent review

Someone who wrote none of these changes read each edit of a test, here and [in the cases](slow-computers.md). The reviewer built nothing, and so took no fix out to see its test fail.

| Edit | Verdict |
|---|---|
| The room for a peak | The old test was wrong. The new bound is about 223 MiB, and a forgotten peak gives 390 |
| Waits by steps: a job's end, lanes, emulated cases, `Trial`, `until_worked`, the operator's alarm | As strict. Each has only so many steps, or a limit over all, so a hang or a livelock still fails |
| Trusted helpers, waiting messages, the gray store, `hold.h`, `failure-in-gzip-halts`, the simulator's excuses, a child's late write, the partners' memory, the processors for MPI-IO, the logs' pool | As strict |
| An image that is taken again when memory returns | The old test was wrong. The new one is as strict, by `can_lose` and the restore. Its bytes alone would pass with one image and many tails |
| Six limits that allow for time without a core | As strict on a calm machine, and looser under load by design. A hang still fails, at most 600 s later |
| `suspected/diverged-*` | As strict, but a checkpoint just after the seed left the successor waiting for 900 s. A pause of 6 s there showed that, and `--checkpoint-every 1h` mends it |
| Late writes over another rank's bytes | Stricter. Two unit tests went with their function, and four jobs took their place |
| The span of an allocated array | Weaker, since the product now refuses what it had guessed. No wrong span passes, and `fortran_arguments` still demands the right one in the main heap |
| `multiple.c`, where a thread aborts | Weaker. No other thread is sending at the abort any more. That bug is open, and is in the known issues with no expected failure |

Cores for wide jobs and for MPI-IO raise the work that the queue books from 30,100 to 40,100 core-seconds.

The shorter manual kept the name of every expected failure that is still open, and every assumption. Two promises and one piece of advice had left the guarantees, and were put back.

## What was run afterwards

About 700 end-to-end tests ran seven to ten at a time on a fifth of a loaded computer, most of them beside endless loops. They were the newest, the longest, and those with short timeouts. None failed.
The longest single waits that have no steps took 105 to 125 s, in `coast::`, `models::veros` and `archives::`. The new test of peaks fails on a build that remembers none.

By `times.txt` the booking lengthens the queue from 22 to 28 minutes, if wide jobs gain nothing from their room. That was computed, and not measured.
