# The main thread's clock went back after a parallel region

## How it showed

An independent test of [the fix for timers that read zero](openmp-timers-read-zero-after-a-recovery.md) found it. After one killed rank, a program printed a negative idle time, and ended with 0.

## Cause

Readings that replay added ran ahead without bound, and the next one outside the region was the recorded one.

## Fix

Replay learns that a reading is added by taking the one after the region too soon. So that clock now stops there.
If it thereby misses sleep or processor time, there is a doubt. Half a millisecond in all is spared, and 3 microseconds for each reading, so that readings with no work between them leave none.

A reading that comes only after another call, or after one of another clock, is not known in time. If the clock has passed it, it is shown as recorded, with the same doubt. To show a later time would halt any job that had sent or printed it.

So a dynamic loop's timers are made safe, and are still open.

## Test

`clocks::readings_that_replay_adds_in_a_region_stop_at_the_next_and_leave_a_doubt` and `clocks::readings_that_replay_adds_in_a_region_leave_a_doubt_if_they_pass_a_later_one`.
The spared time [has since gone](../lost-time.md).
