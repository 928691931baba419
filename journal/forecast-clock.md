# `MPI_Wtime` in a fast loop

**Decision:** `MPI_Wtime` is recorded like [every other clock](clocks.md), and [ticks](ticking-clocks.md) when it is read often. For a time it was predicted: in a fast loop it
showed each real interval a few steps late. The last commit with that is a9a5e63, in `crates/protocol/src/rank/foresight/clock.rs`.
`--clock-slack`, which bounded the error, is still accepted, and says that it has no effect.

## Why it was removed

An independent review timed a loop that runs one of two kernels at random, of 300 and 1,500 us. The program's own profiler showed both as
about 900 us. A predicted interval belongs to an earlier step, so totals are right only for timers that recur in a fixed order, and
every test of ours had such a loop. The document stated the bound, but nobody who reads a profile would think to doubt it. The
prediction also helped only `MPI_Wtime`, where real models call `CPU_TIME` or `system_clock` as often.

The price of exact readings is that a send which follows a reading waits a round trip for the loggers. The rows for exact readings below say what that
costs. `tests/programs/intervals.c` now holds every interval against the kernel's clock.

The rest of this entry describes the predicted clock as it was.

## The problem

The yardstick, like many models, reads `MPI_Wtime` at the end of a step and sends at the start of the next. A reading is a
receipt, so that send waits for the loggers however well deliveries are [forecast](forecasts.md). Regrow cannot know that the
send does not depend on it, and in a model that balances its load it does.

With exact readings the yardstick made 2431, 2576 and 2641 steps a second, and with forecast ones 2865, 3071 and 3407, in the
same three runs. On a network with a longer round trip the difference is larger.

## Options

| Option | Verdict |
|---|---|
| Do not hold sends for readings, and let digests catch a replay that differs | a program that sends its timings could halt after one failure. That weakens a promise |
| Carry readings on the messages | breaks the first promise, and recovery would have to ask every receiver |
| A clock that ticks once a millisecond | still a round trip in every fifth step, and in every step on a slow network. No step could be timed |
| Show the latest reading that is saved | each timer in a loop would get its neighbour's interval |
| Invent evenly spaced readings | a program's percentiles would be fiction |
| **Show the interval that was measured a whole number of steps ago** | chosen |

Only the last was built. It keeps every promise to the letter, and pays with a little of the clock's accuracy.

## What the program sees

- Every interval that it is shown is within a factor of two, plus 5 us, of the true one, or else both are 0.25 ms
  or more and differ by under a quarter of the slack (2.5 ms). An outlier such as a pause is shown at once,
  exactly, and costs one receipt.
- The clock is within the slack of the true time, and never runs backwards.
- The lag is the one, of about 5 ms, that would best have predicted the last 64 readings. So each timer of a loop gets its own
  intervals, and its total is right to 0.2% in the unit test.
- Readings are exact in a loop that takes over half the slack for each, one that is irregular, one that sends nothing, and any
  process that has started a thread. There the number of readings may depend on timing, and forecasts are counted by reading.
- Other clocks, such as `clock_gettime` and Fortran's `system_clock`, are always exact, and so cost a round trip.

What is lost is the link between one short interval and the step that it is shown in.

The benchmarks do not trust this clock, and time steps by `rdtsc`. In one run on a shared computer the two gave 2.965 and
2.966 s in all, a median of 454 and 450 us, and a 99th percentile of 2,740 and 2,743 us.

## On a slow network

At first the factor of two was the only rule. On [eight real machines](real-machines.md), with no checkpoint due, the
yardstick's median step was then 2,365 and 3,228 us, against 1,220 and 2,150 with protection off. With `rdtsc` in place of
`MPI_Wtime` it was 1,732 and 2,096 against 1,511 and 1,951. Steps there vary by more than a factor of two, and with 64 ranks
a miss in any one holds up its neighbours.

Simulated, for steps of 1.3 ms with a log-normal spread of 0.35, where a miss adds a round trip of 1.2 ms to the next step:

| Rule | Readings that miss |
|---|--:|
| a factor of two | 25% |
| with 50 ms of slack; with a median as the forecast; with harder steering | 25%; 22%; 24% |
| a factor of two, plus 1 ms | 3% |
| a factor of two, plus 2.5 ms, with harder steering | 0.9% |

Only a wider tolerance helps. By turns on one cluster, the median step was 1,957, 1,989 and 1,916 us without it, 1,480, 1,399
and 1,386 with it, and 1,132, 1,009 and 1,004 with protection off. Sending all of a machine's forecasts together, every 2 ms,
gained nothing more (1,433, 1,430 and 1,426).

The tolerance is given only to long intervals, so fast loops keep the factor of two. Steps of over 5 ms are
still exact, and each waits a round trip, unless `--clock-slack` is raised.

## A bug that the audit found

In one restart of 480 the clock ended 293 ms ahead. An exact reading had been followed by inherited forecasts, whose time the next
exact one counted again. A restarted rank also moves its true clock up to whatever it has been shown, so the excess came back in every
interval. Now only receipts move the true clock, and the first exact reading after a repeated one starts afresh.

It then found 3 restarts in 720 that showed a few wrong intervals. A rank that dies soon after its own restart can leave a gap in its
forecasts. Its successor read the true time in the gap, and then followed the rest unchecked. A gap now ends the retracing.

## The slack must be many round trips

On another eight virtual machines of 8 cores, with round trips of up to 3 ms, the default slack left the yardstick twice as slow as
with protection off. Forecasts are made half a slack ahead, which there was two or three steps, and one late rank of 64 holds up all.
Seconds for 4,000 steps with 16 MiB a rank and no checkpoint due, by turns (`bench/machines pack ... --contender 'regrow --clock-slack 100ms'`):

| Protection off | 10 ms | 30 ms | 100 ms | 400 ms |
|---|---|---|---|---|
| 9.00, 8.53, 7.72 | 16.72, 14.99, 21.82 | 10.61, 11.24, 10.86 | 9.72, 8.62, 10.34 | 11.29, 8.41, 12.10 |
| 1 | 1.96 | 1.27 | 1.14 | 1.32 |

So the clock was nearly all of that cost. The default stays at 10 ms, which is a hundred round trips of a cluster's own network: a
clock that may be a tenth of a second out is for the user to choose. For this the wider tolerance now starts at 0.25 ms whatever the slack.

## What it still costs

Between checkpoints the protected yardstick's median step is some 6 to 10% longer than the unprotected one's. The guess was cold
pages of the sender log. It seems to be this clock instead. Median steps in us, by turns on an idle 32-core Xeon virtual machine, in the desk
shape with `halo -w 40000 -m 64 -s 20000` and no checkpoint due:

| | Protection off | On |
|---|---|---|
| as it is | 208, 202, 195, 196 | 226, 205, 204, 213 |
| with `MPI_Wtime` compiled out | 212, 204, 195, 187 | 203, 205, 194, 203 |

| Protection off | On | On, `--clock-slack 50ms` |
|---|---|---|
| 186, 187, 218, 228, 236 | 217, 222, 229, 234, 238 | 189, 207, 220, 215, 229 |

The machine drifts by more than the effect, but the greater slack was faster in all five turns. Each rank sends its loggers a batch
of intervals every 1.25 ms, and a greater slack makes those rarer.

The bytes are nothing. But a forecast is written at the clock's reading, just before the step's sends, so the daemon made two writes to
loggers while payloads waited. Some rank of the 20 did so in every step, and a halo code waits for its slowest. Now a batch that holds
up no send is not *urgent*. It and its acknowledgement linger for 0.6 ms, or [longer with a greater slack](scale.md#receipts-on-one-core) (twice that in a daemon that never rests), and go with
any other write to that machine. If the rank comes to need it meanwhile, an empty urgent batch pushes both on. To the protocol this is
only a slower network. Seconds for 16,000 steps, as above:

| | Each run | Mean | Over protection off |
|---|---|--:|--:|
| a write for every batch (47089c9) | 3.50, 3.44, 3.43, 3.24, 3.28, 3.45 | 3.39 | 1.07 |
| batches linger | 3.29, 3.14, 3.36, 3.18, 3.34, 3.29 | 3.27 | 1.03 |
| protection off | 3.10, 3.18, 3.02, 3.31, 3.25, 3.18 | 3.17 | 1 |

It was faster in five turns of six. Two runs of one build differ by up to 7% here, so one pair shows nothing.
