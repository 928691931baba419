# Choosing the interval and the log's budget

**Decision:** each daemon chooses both while the job runs, from what it measures. Options that are given stay exact.
[The rules](../docs/sizing.md#the-interval-and-the-logs-budget) are in `crates/job/src/tuning.rs`, and the measuring is in `crates/node/src/tuner`.

The prior for losses, the first interval and the growth of logs [have since changed](large-logs.md).

**No alternative here was raced.** The choices rest on calculation and on earlier measurements, and the gain in a whole job's time has not been measured.

## The problem

The defaults were 30 s and 1 GiB a rank, whatever the job. A generation of 20 ranks of 256 MiB on full cores loses about 1.2 s, which is
4% at 30 s, and 6% when the log fills in 20 s. On a slow network it loses far more. On a small machine 1 GiB a rank may not be there at all.

## The interval

A loss costs half an interval of replay on average, so the time lost is C/T + T/2M, which is least at Young's T = sqrt(2CM). Replay is taken to be
no faster than the first run, which is true of a program that mostly computes. For C = 1.2 s (*calculated*):

| | M | T | Lost at T | Lost at 30 s |
|---|--:|--:|--:|--:|
| 512 machines | 6 h | 228 s | 1.1% | 4.1% |
| 5 machines, by the formula alone | 26 days | 38 min | 0.1% | 4.0% |
| 5 machines, as chosen | 26 days | 240 s | 0.5% | 4.0% |
| a loss every minute | 1 min | 12 s | 20% | 29% |

The formula alone would give nearly every small job the longest interval that is allowed, and so the longest stall, for a gain that nobody
would notice. So the interval stops growing where checkpoints cost 0.5%. A job with cheap checkpoints keeps its 30 s.

| Question | Chosen | Not built |
|---|---|---|
| What is the cost? | the pause, and the deliveries that were not made while the checkpoint was stored | The pause alone misses what storing does to the links. The whole time until durable counts storing that disturbs nobody |
| Who chooses? | each machine, and the first whose interval passes calls the round | One choice by consensus would add to every roster. The price is that the machine with the lowest estimate decides |
| When is the first checkpoint? | at 30 s, as before | An earlier one would time the program's start, and cost short jobs a checkpoint |
| How much does the prior weigh? | as six hours of watching | As one loss, it would take a job of five machines weeks to believe what it saw |

The measure of cost is crude for a program whose steps are longer than a checkpoint. It then lies anywhere between the pause and the whole time until durable.

## The log

A restored rank must find its log mapped as it was, so the mapping cannot be sized by the machine. It is always 4 GiB, and the budget is the number of
its pages that the daemon circulates. That is also what pools it: the daemon moves budget between its ranks, and gives the kernel the pages that it withdraws.
One mapping for all of a machine's ranks was not built, since any rank could then overwrite the others' logs.

**A large log is not free.** Touching its memory for the first time slows a job by about 15%. Going from 1 to 4 GiB at 38 MB/s would cost 13 s (*calculated*),
which is more than all the checkpoints of a run of three minutes. Nobody knows how long a job will run, so this is the ski-rental problem: a log doubles
only once checkpoints have cost as much as the doubling will. The 15% is a constant, and is not measured in the running job.

**A store on tmpfs** gets k copies of the logs if tails are stored whole. So it leaves logs less than a third of the memory that a store on disk would.

## What was seen

On a computer that was overloaded with other work, so the times mean little:

    regrow run -n 5 --machines 5 --store /dev/shm/store -- halo -s 100000000 -w 40000 -m 128

    regrow: chose a checkpoint every 3 min 40 s, or when a log fills: one costs 1.1 s, so fewer would gain under 0.5%
    regrow: chose 1.0 GiB of sender log for a rank: a machine has room for 4.7 GiB of logs

`tuning::` in the end-to-end tests shows daemons a false `/proc/meminfo`. A busy log takes most of its machine's pool, gives the memory back when none
is left, grows again, and then serves a replay.

**A wrong guess.** A log was thought to follow a smaller budget within seconds. In that test's first form the sender was 4 GiB ahead of its receiver,
which is all that it may spill, and its log still held 390 MiB under a budget of 232. Nothing may be dropped, so such a log shrinks at its receiver's pace.

**A fault in the measure** showed on five real machines, where one daemon said that a checkpoint cost 31 ms, though its pause alone was 0.9 s. A pause that outlasted a tick ended its sample before anything was stored.
The storing that followed then had no calm time to compare with, and counted in full. A sample now lasts for as long as the pause grows. That has a test, and was not run on those machines again.

## The prior

With a prior of ten minutes, ranks of 256 MiB took their first checkpoint after a minute, and a loss before that replayed all of the job so far.
These figures are *simulated*, in steps of a second. Losses come at random, a checkpoint costs C = 0.8 s and is durable after 4 C, and a loss costs 3.4 s, 0.6 C, and 0.66 of the work since the durable one.
Each is the mean time lost, in percent of the work. The last column is a fixed interval by Young's formula, for somebody who knows the rate.

| Work | A loss every | Prior of 10 min | **2 min** | 1 min, and a floor of 10 s | Rate known |
|---|---|--:|--:|--:|--:|
| 3 min | minute | 29.5 | 26.0 | 24.6 | 23.8 |
| | run, exactly once | 14.9 | 11.3 | 11.8 | 10.6 |
| | 10 min | 5.5 | 5.2 | 5.5 | 5.1 |
| | 6 h | 1.4 | 2.3 | 2.7 | 0.1 |
| 20 min | minute | 25.7 | 24.7 | 24.2 | 23.9 |
| | 10 min | 5.5 | 5.3 | 5.4 | 5.0 |
| | 6 h | 1.2 | 1.6 | 1.8 | 0.6 |
| 2 h | minute | 24.7 | 24.5 | 24.4 | 24.3 |
| | 10 min | 5.2 | 5.4 | 5.3 | 5.2 |
| | 6 h | 1.0 | 1.1 | 1.1 | 0.7 |

**Two minutes is never more than 2.2 points from the last column, where ten was 5.7.** With C = 3 s those are 3.2 and 6.4. A short job that loses nothing pays about one point more than it did.
After two hours the prior no longer matters, and the rule is as good as knowing the rate. So only a cheaper checkpoint helps a long job, and only by its square root.

Where checkpoints are cheap, the floor of 30 s decides. With C = 0.2 s, a floor of 10 s takes a run of three minutes with one loss from 8.3 to 6.4, and a run with none from 0.7 to 1.5. The floor was left, since most jobs are of the second kind.

## No floor of 30 s

The floor above was left for jobs that lose nothing. But fast models are small, and for them it was the whole cost: with ranks of 32 MiB and one loss, a run of a minute took 1.77 and 1.91 of Open MPI's time.

    bench/timeline build --per-machine 1 --state 32 --steps 300000 --loss 25

took 71.6 s before, with a stall of 12.1 s, and 55.7 s after, with one of 4.3 s. That is one run each, of 50.4 s of steps. The second loss fell just after a checkpoint, and 8 s of the first run were slow steps all along it, beside other work.

The floor stood in for a measure that could not be trusted, and the shortest interval of any machine holds. On 250 machines one had measured 0.5 s, and another 14. So each change guards against a figure that is too low:

| Change | Why |
|---|---|
| The window lasts a quarter longer than the machine's own checkpoints | Others' shares still arrive, and logs are trimmed |
| The cost is at least the pause and the daemon's CPU time on the ranks' cores | Those hardly vary, while a program's pace does |
| And at least a fifth of the checkpoint's length, and 50 ms | On real machines the pace wandered by a third with nothing under way |
| The median of five, with the first halved | A mean followed one odd sample. The first cost 1.4 s where later ones cost 0.7 to 0.8, and made the next interval the longest of the job |
| The interval is at least three lengths | Deposits then leave a slow link free for most of the time |

None of these was timed by itself. Intervals from a ladder of doublings were built, so that machines' beats would coincide, and taken out once ranks called their neighbours to a capture.
A median over the job by consensus would be better than a minimum of guarded figures, but would add to every roster.

The console used to say that "a loss is expected every 5 min", which was the prior and no forecast. `--expect-loss-every` now replaces the prior, and weighs as two losses.

## The shortest of 240

The guards above were not enough. [On 240 machines](where-the-time-goes.md#4320-ranks-on-240-machines) the job took a checkpoint about every 9 s, at a cost of 5.5 s by the median machine's measure, and that machine asked for 36 s.
The costs that machines reported ran from 0.08 to 7.4 s. A machine measures against the steps before, and those are slow too once others checkpoint out of turn. Each spare that took ranks also began with the estimate for their size, which was 5 s.

| Option | |
|---|---|
| A median over the job, by consensus | It ties groups that never talk to each other's costs, and adds to every roster |
| Ignore a call that comes early | The caller still pauses, and a coupled job with it |
| The median of a machine's neighbours | If a tenth of the machines measure too little, a median of five does so at two of 240 (calculated). Low figures also come in clusters |
| The longest among its neighbours | One machine with a slow store would set a small job's interval, at up to 5 minutes |
| **The longest but one, and at least its own** | chosen. A cost that is twice too high lengthens the interval by 41%, and adds 6% to what checkpoints and replays cost together. One that is 70 times too low quadruples that (both calculated) |

A machine answers each call with its own figure, so one that nobody follows hears them too. What it has heard is not passed on, so a long interval reaches one hop and cannot echo. The rule is in `durability/wishes.rs`.

**It mends the calm stretches only.** The same trial ran once more, on other machines, whose typical step took 106 ms against 67. After the last loss, all machines captured together every 26 to 36 s, where they had done so every 10 to 15 s.
The shortest interval was 36 s against a median of 45, where it had been 16 against 36. But while a machine was lost every 35 s, captures still came about every 10 s.
Restarted ranks owe one, a spare makes one call before it hears any wish, and a recovery discards the measurement under way. Those three were not told apart.
The answer was right again. The run took 317 s against 221, so it shows no gain in time, and its limit cut off the report of its phases.

## The rules, as built

**The interval** follows the *cost* C of a checkpoint, which is its pause and the progress that the ranks lose to its storing, and its *length* D, from the capture until it is durable. Until one has been timed,
both are taken to be a second for each 512 MiB of a rank. C counts as D / 5 and 50 ms at least. With M the expected time between losses, the interval is the least of:

| | Because |
|---|---|
| the square root of 2CM / 0.8, but at least 3 D and 5 s | checkpoints and replays together then cost least, if a replay takes 0.8 of the first run |
| 200 C, but at least as much | fewer checkpoints would gain under 0.5%, and lengthen each stall |
| 5 minutes | a loss stalls the job for up to about one interval |

M is the job's age and two minutes, divided by the losses seen and a half. With a stated time, it is the age and twice that, divided by the losses and two. Each machine chooses for itself, and [lengthens that to its neighbours'](#the-shortest-of-240). Among those that talk, the shortest then holds.
A filling log brings a checkpoint sooner. So do receipts of a 32nd of the log's budget, or 32 MiB if that is more.

**A log's budget** starts at 16 times the rank's size, between 1 and 16 GiB, and takes memory only as it fills. It grows by 8 GiB for each second that checkpoints have cost,
and doubles if the log fills before a checkpoint is durable. The logs of a machine share a *pool*, which is worked out each second:

- It starts from what the logs hold and what is free, on the machine and in its control groups. Daemons on one computer divide that by their ranks.
- It leaves out staging, and room for a quarter as many ranks again. A quarter of the rest is slack.
- The slack and the store together have room for as many logs again, since the ranks of a lost machine make theirs anew.
- What receivers have yet to get is in the sender's checkpoint, so that part of the logs is held to what the stores have room for. The pool is at most 32 times as much.
- With a store on tmpfs, the pool leaves room for its checkpoints and k copies of the whole logs, and what is spilled comes out of it.
- A store that has had no room for even the smallest logs for 10 s no longer limits the pool, since that would only stop the ranks. Nothing spills there.

If the pool is too small for all, it is divided by traffic, so a busy rank gets what quiet ones do not need. Logs give memory back when
it shrinks, as fast as they can spill or be trimmed: a program that suddenly takes much more memory should be given `--log-memory`. No budget falls below
64 MiB, which rises to 256 MiB in jobs of over 256 ranks. For the sake of a small store it may fall to 16 MiB, or the size of a smaller rank, but keeps 1 MiB and four pages for each destination. `ulimit -v` and `-f` count memory that is only mapped, so a log keeps within
`-f`, and takes at most a quarter of its rank's `-v`. The chosen logs of a machine together take at most a quarter of its daemon's.
