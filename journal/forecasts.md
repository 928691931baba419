# When receipts are written

**Decision:** ahead, as forecasts, with a correction for each outcome that does not fit. The code is
`crates/protocol/src/forecast.rs`, `rank/foresight`, `rank/engine/retracing.rs` and `machine/inquest.rs`.
[The clock](forecast-clock.md) has its own entry.

## The problem

With receipts written after delivery, the yardstick's median step was 389 us against 212 with protection off
([first figures](first-figures.md)). A send went from the daemon to the loggers and back before it went to its receiver, and
the daemon made three rounds of system calls for a step instead of one.

## The race

Five sides were built, and all are in commit 28cddc7 as `--receipts WHEN`.

| Side | What it does |
|---|---|
| `after` | a receipt for each outcome, which holds the next send |
| `posted` | each named receive is forecast as it is posted. Choices and the clock are forecast as in `ahead` |
| `ahead` | whole cycles of deliveries are forecast, and otherwise as `posted` |
| `unforced` | no receipt at all for a receive that names its source, which bends the first promise. Choices and the clock as in `ahead` |
| `causal` | receipts after delivery, which travel with the next sends and do not hold them. That breaks the first promise. Only a rank's own receipts were carried, and recovery did not collect them, so this is a bound on what causal logging could do |

Steps a second, in each of three alternating runs, in the desk shape on a quiet 32-core virtual machine. No checkpoint falls in
these runs. The host was busy during the first.

    bench/desk openmpi regrow-off 'regrow --receipts after' 'regrow --receipts ahead' ... --workload W \
        --steps 15000 --store tmpfs --checkpoint-every 100

| | named | wildcard | waitsome | zipf | coast |
|---|---|---|---|---|---|
| Open MPI | 3371 3631 3838 | 3716 3758 3981 | 3672 3705 3899 | 1844 1903 1614 | 2615 2498 2637 |
| protection off | 3631 3812 4055 | 3888 4178 3983 | 3696 4072 3952 | 3028 3146 3193 | 2661 2909 2788 |
| `after` | 1845 2077 2239 | 1964 2048 2193 | 1358 2088 2129 | 1739 1906 1779 | 1582 1864 1697 |
| `posted` | 1503 2742 3034 | | | 2230 2351 2206 | |
| **`ahead`** | 2865 3071 3407 | 3257 3382 3420 | 2880 3618 3511 | 2092 2329 2377 | 2449 2654 2585 |
| `unforced` | 1172 3032 3488 | 2715 2813 2872 | 3113 3484 3411 | 2366 2539 2547 | 2496 2662 2721 |
| `causal` | 2642 2662 2875 | 2777 2885 2755 | 2662 2851 2880 | 2241 2329 2200 | 2007 2131 2054 |
| `ahead --clock-slack 0` | 2431 2576 2641 | | | | |

CPU seconds for `named` in the last run: Open MPI 92, off 99, `after` 172, `posted` 131, `ahead` 118, `unforced` 115, `causal` 138.

- **`ahead` is 1.5 to 1.7 times as fast as `after` on halos, and 1.2 to 1.3 times on traffic that never repeats.**
- **Bending the promise buys nothing on halos, and 7 to 13% on Zipf traffic.** `unforced` loses on wildcards. So it is not kept
  even as an option.
- **Causal logging is slower than forecasts, even at its bound.** It takes the round trip off the path, but still makes, ships
  and acknowledges a receipt for everything. On one computer that work costs about as much as the waiting.
- `unforced` has almost no receipts and was still 14 to 20% slower than protection off. So what remained was not receipts, but
  the first touch of the sender log's pages.

Commit 6cc0193 removed the losers, but for `--receipts after`, which stayed for a while as the measure of the gain. Commit a7d09b4 is among the last
that have the option. The engine can still do without forecasts: with protection off, and in the simulator.

## What is forecast

| Outcome | Forecast | If it does not fit |
|---|---|---|
| a receive that names its source | that it gets a message from there, for up to 8,192 receives. [MPI's rule](#a-rule-in-place-of-a-list) says which | a `Delivery` receipt |
| wildcard receives whose sources repeat | a cycle of sources, for as many | the same |
| `Waitany`, `Waitsome` | the first request, or all of them. The rank [waits a while](#how-long-to-hold-out) for that | a `Decided` receipt |
| a test that does not follow a miss | [that it succeeds](#loops-of-polls), until that was removed | the same |
| a probe that names its source | the message that a receive would get | the same |
| `MPI_Wtime` | the intervals of a few steps ago, [since removed](forecast-clock.md) | the same |

Other polls and probes, cancels, synchronous sends, files and other clocks always get a receipt afterwards. A wildcard receive is never
made to wait for its forecast, so one that really races is corrected each time; its receipt then travels during the
computation that follows.

Cycles are found as a compressor finds matches, which learns a gathering in every hundredth step as well as the halo. The first
version, whose cycles included the receives of collectives, took the longest match. After each reduction that was the end of the previous run of halos, so it forecast another
reduction at once, over and over: 722 misses in the unit test, against under 80 once a match that overlaps itself counted for its
whole loop.

`Waitany` is chosen only in a program that has been completing all its requests before it sends again. A master that answers
each worker is never kept waiting.

A message that had already come used to be matched as its receive was posted, and its receipt then held the sends just behind.
The match is now put off until the program waits.

## A rule in place of a list

A forecast used to list the source and sequence number of each delivery. So traffic that never repeats wrote one for each named receive
as it was posted, and a program that repeats missed until its cycle was learnt. Once ranks sent to each other directly, that was most of
what protection cost such programs: each of those receipts wakes three daemons and holds the next send.

| Option | Verdict |
|---|---|
| No receipt for a named receive (`unforced` above) | it bends the first promise, and it is not safe for synchronous sends |
| "Each named receive gets its source's next message that has not been assigned" | not built. It needs a counter for each source, misses whenever tags are out of order, and must be put right after each wildcard, which timing places |
| **"It gets the first message of its source that it accepts, and that no earlier receive has got"** | chosen |

The last is MPI's own rule of matching, so it is never wrong about the message, and there is nothing to put right. It gives the sequence number from the source's
stream, the receives that the program posted, and the receipts of earlier wildcards and cancellations. Replay repeats the first two, and the third
is written before any delivery that it bears on. A synchronous message still gets a receipt, which places its acknowledgement. Unlike `unforced`, this is
a forecast like any other: it is saved on k loggers before anything that relies on it leaves, and it runs out.

The first version had a flaw that no test found. With no sequence number, a false forecast is not shown up by the arrival of some other message. A
restarted collector, whose `Waitany` was forecast to return the word to stop, would have waited for that and kept all results, for as long as their sender
did not pause. So a message fits only if it is within 128 of what the program has taken or has had receives for (`mailbox/reach.rs`). Asking the sender's
daemon for a bound would not do: a sender that was restarted too, and only sends, cannot know how far its predecessor got.

The same rule serves wildcards, whose cycles now hold only sources. So the guess for each receive, the strides, and the counting of each source's
sequence numbers are gone, and named receives no longer pass through the search for cycles. A collective or an odd message no longer breaks a cycle.

The simulator's checker does not take the engine's word for the message. It works that out from the receipts' bytes, the program's diary of what it
posted and the senders' envelopes (`sim/src/checkers/stated.rs`), and demands that every receipt which it used is saved.

These are totals for 8 ranks on 4 machines, with a fifth for receipts, in one run each of 5,000 steps with `-w 40000`. The counts are from
`regrow status --json`. Wakes are the daemons' voluntary context switches, with the job on 8 cores. The computer was overloaded, so no times are given.

| For each step | lists | the rule | protection off |
|---|--:|--:|--:|
| `zipf`: sends held for a forecast | 26 to 35 | 0.001 | |
| `zipf`: wakes of daemons | 22.9 | 2.2 | 0.4 |
| `named`: deliveries that needed a receipt | 0.053 | 0 | |
| `wildcard`: the same | 0.070 | 0.026 | |

What is left is mostly the tick of the clock that these programs read in every step, which held 2 to 3 sends a step before and after.

## A neighbour that is late

After waiting 2 ms in vain, a rank used not to wait again for 16 choices. Each of those that came out of order made a receipt, so
one late neighbour held the sends of several steps. Now it stops waiting only until the program has used up that set of requests, and loses
16 choices of a streak of up to 512. A program that adds requests to a set before it is used up is not kept waiting at all.

These are the steps whose sends were held by a miss, for each wait in vain, counted by a temporary patch. Each is one run of 8 ranks as
4 machines, on an overloaded computer, where a rank waited in vain in 3 to 9% of its steps.

| | wildcard | waitany | waitsome | coast |
|---|--:|--:|--:|--:|
| before | 3.0 | 2.9 | 4.4 | 7.4 |
| a penalty of 64 choices, under a heavier load | 2.5 | 1.9 | 4.0 | 5.1 |
| **a penalty of 16** | 1.2 | 1.0 | 1.6 | 1.7 |

Deliveries hardly ever miss. In 24,000 steps of all ranks together the halo programs had 350 at most, as many as in half that number, and
`coast` and `zipf` had none. What `zipf` pays for is a forecast for every receive, which its next step's sends need.

Waiting also puts off the program's work on the requests that are complete. So one side timed that work, and did not wait if it was over 25 us
for each request. It was tried on a program made to favour it, with 100 us of work for each of 7 requests and one rank 500 us late in each step.
Nearly every step then had a miss, and it was slower in seven turns of seven, by 14 to 90%. The computer was overloaded, and
where daemons have cores of their own the result may differ. It is in commit 3bd8f5c, as `crates/rank/src/hold_out.rs`.

## Loops of polls

**This has [been removed](bugs/poll-blocks.md),** since it made polls wait in replay.

A loop of `MPI_Test` or its like made a receipt for its success, which held the next send. Now the first poll of a loop is a choice like
`Waitany`, forecast to succeed. If it misses, that gets a receipt of its own, and the rest of the loop is recorded as before. Forecasting every poll
would have needed a receipt for every miss. A probe that names its source is a choice too, whether or not it blocks.

The first poll holds out only after 8 loops in a row that did nothing but repeat one poll. The engine sees sends, receives and other queries
(`predictor/polls.rs`), and the rank's library times the gaps between polls (`rank/src/poll_patience.rs`). A poll that holds out hides what the program
would have done on a miss, and it may have begun to work there. So only the time of one correction is free. A longer wait draws on a credit of one
correction for each loop since the program last worked, up to 1,024, and when that is spent a poll misses, to see. No poll waits for a message for longer than 32 corrections or 50 ms.

These are totals for 8 ranks on 8 cores, as 4 machines and a fifth for receipts, in single runs of 5,000 steps of `edges -w 40000 -c ...`. The computer was
shared, so the times are rough. With protection off the median step was 146 to 150 us, and daemons woke 0.3 to 0.5 times a step.

| | Sends held after polls, a step | Wakes of daemons, a step | Median step, us |
|---|--:|--:|--:|
| `testall`, before | 60 | 18 | 516 |
| the same, judging work by the mean gap | 26 | 14 | 443 |
| **the same, by the share of long gaps** (two runs) | 0.27, 0.46 | 1.3, 1.6 | 155, 354 |
| `testany`, before and **after** | 58, **0.12** | 33, **1.3** | 749, **168** |
| `testsome`, likewise | 51, **0.15** | 39, **1.2** | 806, **152** |

The mean failed because a daemon that takes the core for a moment looks like work. That made receipts, which woke the daemons again. It is in commit 848bd9f.
A ring that computes between its polls is not kept waiting. It still gained a little, from first polls that succeed: 2.6 to 2.8 s against 3.0 to 3.1 s in three turns.

*Limits.* Work of under a microsecond between polls, or in at most one gap of eight, is taken for none. A program that turns from spinning to working can lose its
credit's worth of overlap, once. A loop that tests several requests in turn is not forecast.

## What still needs a receipt

Where the order of arrival really decides, no forecast can be right without forcing that order. These are from the same setting, with `farm -w 40000`,
whose usual task takes about 110 us.

| | Receipts that hold a send, a step of 7 messages | Seconds, protection on and off |
|---|--:|--:|
| `collector` | 0 | 0.60, 0.59 |
| `master` | 7 | 2.04, 0.67 |
| `server` | 7 | 1.34, 0.62 |

So the master and the server miss their target of 1.20 with tasks this short. Each answer depends on who was first, and must wait for the loggers.

## How long to hold out

On eight virtual machines, `estuary` took 1.75 times as long with protection as without at 7d0a127, with no checkpoint due, and about twice as long with lanes.
It reads no clock, and completes its halos with `Waitsome`. The suspect was the fixed wait of 2 ms, which is about one round trip there. The counters that
`regrow status` now has bore that out on a loaded computer: 4,701 missed choices in 10,000 steps. Each made the next sends wait for the loggers,
so that neighbours were later still.

The wait is now counted in corrections, whose cost the daemon measures. A program earns one for each set of requests that it uses up before it sends, up to 32.
A wait that delays a send forfeits them all. So waiting in vain never costs much more than waiting has saved. Where the program works long on
each request, it waits for one correction only.

On the eight machines, one rank then missed 10 choices in 3,000 steps, and that run took 4.6 s. With protection off, four runs took 4.6 to 7.9 s.
This replaces the penalty of the section above, which made a neighbour that is always late seldom waited for. That was the wrong way round.

## How far were the forecasts true?

A restarted rank has forecasts, and no record of how many came true. Anything that fitted them may have left the rank, or may
still be leaving a predecessor that was wrongly declared dead. To stop following them too early makes orphans. To follow one
that never came true waits for ever.

| Option | Verdict |
|---|---|
| Forecast only forced matches, and let replay match freely | no help for wildcards. It is not even safe: a free match of a synchronous send puts its acknowledgement at another place in the stream |
| Ask receivers how much they have | there is no list of them, and they may be dead too |
| Give up after a timeout | a slow sender would make an orphan |
| **Follow them until it is proved that no predecessor can have** | chosen |

The proof is usually local: the program asks for something that has no forecast, or the message has come and MPI's rules forbid
the match. Otherwise the daemon asks the *sender* whether it has written more. A sender that is itself waiting on a forecast
passes the question on, and a question that comes round to its asker shows that all on the way wait in vain. In a halo code
none of this is needed: the rank follows its forecasts into the present, and goes on.

Forecast deliveries have no place among the receipts, so replay makes each only when it is needed. A later match may need an
earlier one first, by MPI's rule that messages do not overtake. `Mailbox::in_the_way` finds those.

A glance at a clock does not end the retracing. Replay may add glances, so one proves nothing about the predecessor.

[The simulator](simulator.md) and [the model](model-checking.md) test all this with wild forecasts as well as real ones.
