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
