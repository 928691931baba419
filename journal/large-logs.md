# Large logs

**Decision:** a sender log may take the memory that is free. A rank whose tails are heavy waits for its round, and discards the capture if that is given up.

## The problem

A failed round made every rank store its whole log k times, so [budgets were held to the stores' room](bugs/log-outgrows-its-room.md), and began at 1 GiB in any case.
The halo benchmark then asked for a checkpoint every 14 s or sooner, and filled its logs before one was durable. On a quiet computer with 125 GB of memory and one disk,
23 s of work took 60 s, with stalls of 10 and 14 s.

## When a round fails

| Option | |
|---|---|
| Store the same capture with its whole tails | Kept for tails of up to 64 MiB, and as the last resort |
| Commit the part of the round that the loss has not touched | In a halo exchange every rank depends on every other. Not built |
| The roster lists the rounds that were given up | Nothing says when one may be forgotten. Not built |
| **Discard the capture, and hold up later commits until there is a new one** | Falling back sends the image again too, so this costs only a pause more |

The next capture gets the same number, and the vaults drop the discarded one first, so a store holds no third generation.
With the rule that holds up commits taken out, 1 of 1,000 seeds broke a promise. With it, 40,000 did not (`SEEDS=40000 cargo test --release -p regrow-sim --test heavy_tails`).

**What still ties a log to the disk.** Bytes that a receiver has yet to get are in any checkpoint, so the sender's lead is held to the stores' room. A restarted rank makes
its log again, perhaps on a crowded machine. A checkpoint of its neighbours would then include all that it has yet to replay, so it spills, and room is left for that.

**A mistake.** Tails were first judged by what the receiver had confirmed. A restart sets that back, so the lost rank's neighbours, whose tails matter most, took theirs for light.
A real job showed it: a loss among 4 ranks with logs of about 90 MiB sent 475 MiB of tails, against 582 before the change. The stories had all begun with a round under way.
Mended, a like job with logs of 210 to 305 MiB sent 1 MiB.

## Growth and the interval

A log grew only after checkpoints had cost 15% of a cycle, which was the price of small pages. The first checkpoint's cost is now estimated from the rank's size, and counted in advance.
A program with little state and long messages still starts at 1 GiB, since its checkpoints are cheaper than new memory.

The time that a checkpoint takes to become durable adds to every replay, whatever the interval, so it does not move the optimum. It decides how much room a log needs after it has asked.

The expected time between losses began at 26 days for five machines, and weighed as six hours of watching. With a loss every ten minutes and a cost of 1 s, the interval after an hour
was 92 s, where 41 s is best (*calculated*). It is now 43 s. A job that never loses a machine pays for that: 1.7% at first, and 0.6% after an hour.

## What was measured

One run of each, on 20 cores of that quiet computer, with `--copies coded` and otherwise default settings. The vaults had become cheaper too, and the two changes were not timed apart.

    regrow run -n 20 --machines 5 --copies coded -- halo -s 560000 -w 40000 -m 256

| | Seconds | Budget | Checkpoints | Cost of the first | Spilled, and tails |
|---|--:|--:|--:|--:|--:|
| No loss | 117 | 4.1 GiB | 1, after about 55 s | 2.0 s | under 1 MiB |
| A silent loss after 75 s, with a spare | 144 | 4.2 GiB | 2 | 2.2 s | under 1 MiB |

Open MPI took 201 us a step in a run of 7 s, which would be 113 s. The loss cost 22.4 s, of which 19 were the restore and the replay. So in a run of two minutes the replay is now the largest cost.
