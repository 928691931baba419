# Timers in a dynamic OpenMP loop read zero after a recovery

## How it showed

An independent test of the core found it at 917f4ba3. Blocks of a `schedule(dynamic)` loop took at least 1 ms. After one killed rank, about 60 of them
measured less, down to zero. The job ended with 0.

## Cause

The main thread got more blocks in replay than the first time. [The clock stood still](readings-in-a-region.md) for the readings that the record did not have.

## Fix

Every clock now runs on through such readings, by the time that really passes (`Clock::show_in_region`). The lead that this gives it is kept until the next call,
and in later regions for as long as their recorded readings would run backwards. Readings outside regions stay as recorded.

## Still open

- The first reading after the region can be earlier than the main thread's last in it. Before, that held only for the other threads, which see the present.
- If the main thread gets other blocks than the first time, it is shown the lengths of those that it had then.

No clock can mend the first. Four blocks of 1 ms do not fit between two recorded readings that are 1 ms apart, and those may have been sent.

| Option | Against |
|---|---|
| Keep the lead after the region | any program that prints the time of a step would [halt again](openmp-timers.md) |
| Leave a doubt | nearly every failure would end a job with such timers with 1 |
| Hold the main thread at its last recorded reading until the others have taken all blocks | nothing tells a thread that spins at the barrier from one that works |
| Record the runtime's schedule | it would mend both, but needs the loops and tasks of each runtime to be intercepted. There was no time for it |

The doubt was [built later](clock-goes-back-after-a-parallel-region.md), and so was [the record of the schedule](../order-of-threads.md). Both points stay open for tasks, and for work that a program shares out by itself.

## Test

`clocks::clocks_run_through_the_readings_that_replay_adds_in_a_parallel_region`. The first open point has
`clocks::known_issue_the_reading_after_a_region_follows_those_that_replay_has_added_in_it`.
