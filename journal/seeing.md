# Seeing what a job does

A job that is left alone for three weeks has to say what it is doing, and what its failures cost. Before this there were only totals
in `regrow status`, and lines without times. All figures here are from a shared computer of 32 cores, with a load average of 17 to 58.

## What "time lost" is

Events gave the time from a restart until its ranks had caught up, and the log printed that. For a machine that falls silent it
leaves out most of the stall: 1.6 s in one run whose program stood still for 4.9 s.

| Option | For and against |
|---|---|
| From the verdict | needs nothing new, and is too short by the whole detection |
| Add `--failure-timeout` | wrong for a crash that closes its connections, which is found in a few tenths of a second |
| The longest gap in survivors' progress | is what the program sees. But a program that computes for a minute between messages has gaps of its own, and the machines that know die too |
| Have the verdict carry its onset | one number in a decision that is made anyway |

The last was built. The leader knows how old its inquest is, and what opened it: a broken connection at once, or a watcher after ten
ticks of silence. `Silence::silent_ms` carries the sum into the event. It decides nothing.

The yardstick prints its own longest step. With 6 ranks on 6 machines (`-s 12000 -w 200000 -m 32`), and checkpoints every 5 s:

| Fault | The program's longest step, s | Time lost, s |
|---|---|---|
| a rank killed | 1.09, 0.60, 0.84 | 1.1, 0.6, 0.8 |
| a machine killed | 2.12, 1.27, 0.56 | 2.2, 1.3, 0.6 |
| a machine silent | 5.93, 4.46 | 6.0, 4.3 |
| two silent, with wildcards | 4.71, 3.92 | 4.9, 3.9 |
| a machine silent, 8 ranks, during an archive | 5.38 | 5.6 |

Two more runs ended before their faults. The definition is an upper bound for a program whose ranks can work on without each other,
and the documents say so.

Two things were wrong at first, and showed only in real runs. A job that lost its quorum halted with no event at all, so its log was
silent for the whole wait, and its summary did not count the failure that had ended it. The console now tells of that, and writes
it down. And after a resume, the wait before the halt was counted both as lost and as done again.

## Time spent waiting

A rank here seldom waits for its loggers. Its *sends* are held, and someone else waits for a message. So no rank can know the whole cause.

Sampling a flag from the daemon would have cost the rank least. But where cores are short a daemon runs mostly while its ranks
yield, and would find them waiting too often. That was reasoned, not measured. So each rank keeps four stopwatches in shared memory,
one word each, which can be read in the middle of a wait (`shm/src/stopwatch.rs`). A wait read the clock at its start already. It now
reads it at its end too, and makes two stores. At first the division of waits for messages into three causes was sampled, once a tick. [The next section](#what-made-a-rank-late) replaced that.

Microseconds for the median step, against the same build without the stopwatches and their reading, in alternating order:

| Yardstick | Runs of each | With: least, quartiles, most | Without |
|---|---|---|---|
| 2 ranks, 8 B, no work | 67 | 7.2; 7.6, 8.8, 10.1; 17.6 | 6.8; 7.6, 8.6, 9.7; 16.8 |
| 10 ranks on 5 machines, `-w 20000` | 21 | 91; 142, 186, 236; 523 | 92; 138, 195, 235; 532 |

In the worst case, a step that is nothing but eight tiny messages, it may cost 0.2 to 0.4 us. That is well inside the spread, and
nothing shows in the second. An earlier set of six runs each had medians of 8.8 against 8.5, and 108 against 117. One of its runs with
stopwatches took 10.9 s, where all others took 1.3 to 3.0 s. Nothing like it came again.

The stopwatch for captures first showed 0.2 ms where the rank's own count of its pauses had 34 ms: it was started in a hook that
runs after the copy. The two now agree to 0.2%. With `--log-memory 1MiB` and messages of 60 kB, *log* is 52% of the time. With
`--receipts after`, *receipts* is 18%. That understates, since a rank whose own sends have left goes on waiting for its peers'.

## What made a rank late

Sampling stopped working when ranks began to ship on lanes, since a calm daemon looks only every 100 ms and a hold lasts for one round trip.
It also blamed the rank that waited, and not the one that was late.

Neither end can time a hold alone. The rank may be computing when the hold ends, and the daemon may hear late that it began. So the rank
stamps the first send that needs each clearance, and the daemon subtracts that from the moment at which it gave the clearance. The
stamp wakes nobody. A send that is not held pays one comparison, and one test for whether the rank was polling.

The harder question is what a hold cost.

| Option | For and against |
|---|---|
| The mean over ranks | one late rank among 4,096 shows as 0.02% |
| The sum over ranks | ranks that are all held for the same 2% of the time show as 8,000% |
| The time for which a rank waits while its own sends are held | misses a rank that computes during the hold, and waits for the answer later |
| Carry each rank's delay in its messages, as profilers do to discount their own overhead | follows the critical path, but adds bytes and work to every message, on three paths |
| The longest at any rank, but no more than the busiest rank waited | needs nothing on the way. It is wrong when ranks are late by turns, so the sum is given beside it |

Only the last was built, and the others were reasoned about. Single runs on five simulated machines follow, from a shared computer with a load
average of 14 to 110. The true cost is the part of the run that `--protection off` saves, and includes whatever the daemons took from the ranks' cores.

| Program | Seconds, on and off | True cost | Largest cause | Its cost, and at most |
|---|---|---|---|---|
| a master with four workers | 1.5, 0.5 | 67% | unforeseen receives at the master | 46%, 46% |
| the same, longer | 3.0, 1.7 | 43% | the same, which lasted for 69% | 21%, 21% |
| `zipf -a` | 2.1, 0.5 | 76% | unforeseen receives at all ranks | 32%, 86% |
| `zipf` | 1.1, 0.6 | 45% | unsaved forecasts at all ranks | 31%, 71% |
| `estuary`, 10 ranks | 6.8, 3.4 | 50% | waits for a forecast choice, which lasted for 49% | 9.5%, 66% |
| a collector | 0.9, 0.6 | 13% of its loop | a clock | 1.4%, 2.0% |

So the estimate was low every time, and for the master so was its upper bound. That bound assumes that work takes as long as it would without
protection, which is untrue where daemons and ranks share cores. Before holding out for a choice was mended, the collector
got "waits for a forecast choice, at rank 0: about 4.2 s (67%)" for a run of 6.3 s.

Two guesses were wrong. A send was at first put down to the last receipt before it. `zipf -a` reads a clock after each step's wildcard receives, so 39,863 sends
were blamed on the clock, and turning it off would have freed none. Reasons now have an order, with the clock last. And all holding out
for a choice was at first taken for a cost, which gave `estuary` 42%, though a halo exchange needs those messages anyway. Now only what is given up is blamed.

A ping-pong of 8 bytes took a median of 846 ns one way with the counters, and 765 ns with an earlier build that lacks them and some other changes. The nine runs of each
ranged from 488 to 4,435 and from 546 to 17,851, so that shows no difference and rules out no small one. The counts add about 240 bytes a rank to `status --json`.

## `top` repeats the survey of `status`

It could have kept connections open, as the console does, and needed the console's handling of lost relays too. A new survey for each
frame has no state to go stale, and follows a resume for nothing. With 360 daemons, two surveys and a frame took 25 ms of CPU time.
They run on their own thread, so keys work while a survey waits up to 1.4 s for silent machines.

## History on disk

Daemons keep 4,096 events, and 84 machines of 16 ranks make more. Keeping more would enlarge every view that is sent. So the console that
collects output appends events to a file, and readers merge that with the daemons' latest. A gap needs thousands of events with no
console, and is then reported.

## Counting failures

An independent review found two wrong summaries. A job that SIGTERM ended during a recovery had "no failures", and one that had been resumed
and had finished "did not recover from 2 failures". A third came up while mending them: a job that a crash ended had "survived 7 failures".

The first came from a guess. Slurm signals every process, so the daemons that go first look lost, and whatever was still being mended
within 10 s of such an end was left out. A shorter time would only have moved the error. Now a daemon that gets a signal has that written into
the history, for which it waits at most a second, and only what is known to come from a signal is left out.
In 24 jobs on seven machines, the launcher and each machine got SIGTERM in a random order, 0, 20 or 300 ms apart. Every summary had "no failures".
The others came from having two outcomes where there are four: survived, resumed, fatal and interrupted.

## Metrics

Each daemon serves its own, so nothing is central and a dead machine is just a target that is down. The port is open to strangers, in
a process that the job depends on. A server crate with a thread for each connection, or an async runtime, would bring more than is
needed and bound less. So `httparse` reads requests, `prometheus` writes the text, and one loop of about a hundred lines has a bound on everything.
While four threads made 1,168 idle, partial and malformed calls in 8 s, 25 real scrapes all succeeded, the slowest in 0.16 s, and the
thread used 30 ms of CPU time. `promtool check metrics` passes, and a real Prometheus found all machines by either kind of discovery.

## The edges of time lost, as built

A rank has *caught up* once it has replayed its receipts, and has sent and printed again all that had left it. Until then the job is `recovering`,
and `replayed_percent` in `regrow status --json` says how much of that is done. It errs low for a rank whose receivers were all lost with it.
Its output alone is waited for only while it may be behind its predecessor, and for about 30 s at most, since that may have flushed a buffer as it died.

It is the time on the wall from a failure until the last rank that it hit has caught up: detecting, restoring and replaying.
A restarted rank changes no file until its predecessor's lease has run out, 2.5 s after the failure is noticed. A wait for that counts as replaying, and is the event `rank_awaited_lease`.
Failures that overlap are one, and the loss of a spare costs nothing. A SIGTERM that ends the whole job, as Slurm's does, is no failure,
and nor are the ranks and daemons that die of one in the 10 s before. Waiting for silent machines that the job needs counts too.
So does the time for which any rank is [stopped](../docs/watching.md#a-rank-that-is-stopped) by a file server or a disk, which the summary also gives apart.
When a machine fell silent is reckoned from the heartbeats that it missed.

When a job loses its quorum and halts, the first few seconds are left out, in which the machines that are left have not noticed.
After a power cut, work that is done again is counted only up to the last event that was written down.

## The figures, as built

In `regrow top`:

| Line | Meaning |
|---|---|
| Recovery | during one, how far the restarted ranks have replayed, and then how many ranks are being copied to new replicas |
| Messages | deliveries, those inside collectives included, and the bytes that cross the network. With protection off, only the bytes |
| Late | the [costliest delay](../docs/watching.md#what-makes-ranks-late) since the last frame, if there is one, and the rank that had most of it |

A wait for a peer that is itself held up counts as *messages*, and so do the first second or two after a machine falls silent. A program that polls with `MPI_Test` or `MPI_Iprobe` counts as working.

In the table of delays:

| Column | Meaning |
|---|---|
| SENDS | how many sends were held, at all ranks |
| LASTED | the measured share of the job's time for which the delay lasted, at the rank that had most of it |
| COST | an estimate of what it cost the job: the same, but no more than the busiest rank spent waiting |
| AT-MOST | the sum over all ranks, under the same limit. The cost is nearer this if ranks are late by turns |
| LATE | the ranks that had at least half as much as the worst |

The estimate is too high if the late rank has time to spare, and too low if many ranks are each late now and then. Compare with `--protection off` to be sure.
The counts are of each rank's latest incarnation. The summary names no cause where the machines do not share the job directory.

`held_us` runs from the call that sends until the send may leave, and sends that are held together count once. A send
that follows several kinds of receipt counts for the first in this table.

| In `held_sends` and `held_us` | The send came after |
|---|---|
| `checkpoint` | a capture. For an archive it waits until all ranks have captured |
| `synchronous` | the match or the completion of a synchronous send |
| `poll` | a test, a probe or a cancellation |
| `choice` | a choice that was not foreseen |
| `delivery` | a receive that was not foreseen, or one-sided operations that the rank served |
| `file` | the use of a file, or of anything else outside the process but a clock |
| `clock` | a reading of a clock |
| `output` | printing. That holds only sends that the daemon ships, and is timed from when the daemon sees them |
| `forecast` | an outcome that was foreseen, by a forecast that was not yet saved |
| `start` | the start of the rank |
| `recovery` | any of these, while the job was recovering. Only the time is counted here, and it is not blamed on the program |

| In `waited_us` | The rank itself waited |
|---|---|
| `messages` | for a message |
| `polls` | for a message, from its second missed poll in a row until it found something, sent or blocked. It may have worked in between |
| `choice` | for the forecast outcome of a choice, when it could have gone on with another. `in_vain_us` counts one correction's time for each wait that it gave up |
| `receipts` | for its loggers, because it was far ahead of them |
| `files` | for its loggers, before it changed a file |
| `log` | for room in its sender log |
| `checkpoints` | while it was captured |
| `predecessor` | for its predecessor's lease to end, before its first change to a file after a restart |

The report is made from `JOB/history.jsonl`, which the console writes. While there is no console, the daemons remember the latest 4,096 events, and the report says how many it lacks.
