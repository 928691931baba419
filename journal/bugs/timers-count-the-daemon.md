# Exact timers counted the daemon's work

## How it showed

An independent review of exact clocks found it.
Once [clocks were exact by default](timers-under-ticks.md), `audit/frozen/check build timers` failed on four cores. A kernel of 0.3 ms that took 2.2 s in all was shown as 2.6 to 2.8 s.

## Cause

Each reading made a receipt and woke the daemon to save it. Where they share a core, the daemon then ran first, inside the interval that the reading had just begun.

## Fix

A reading's receipt, and the two kinds that may come just before it, no longer wake the daemon (`RankEnd::report`). The next send, change to a file or capture does, and each of those is held as before.
Otherwise the daemon finds the receipt at its next look.

## Cost

A send that follows a reading and a short computation now waits for the loggers, where the two overlapped before. That was not measured. Such a receipt's time to be saved counts from when
the daemon found it. One record in shared memory has changed.

## Test

`a_reading_of_a_clock_leaves_the_daemon_asleep_until_a_send_waits_for_it`, in `crates/shm`, and that scenario. The same checker now has `ticking-timers` and `ticking-clocks`, which give `--clock-slack`.
An independent review timed sends, synchronous sends, collectives and writes that each followed a reading, and none waited for the daemon's next look.
