# A timed wait for a thread makes a replay halt

## How it showed

An independent review killed one rank of programs that reduce the time of each step. The job halted, since its replay had diverged, if the main thread waited in a loop around `future::wait_for`, or in `condition_variable::wait_for`.
So did a Python program with a `ThreadPoolExecutor`, and in about half of the runs one whose second thread only slept. It survived without that thread, and halts at 7481b8d too.

The review also found that `getpgrp` is not replayed, and that psutil takes a restarted rank's own process for another one.

## Cause

Each timed wait reads a clock, and so does Python's wait for its global lock. How often depends on the other thread. Presumably the readings that follow are then taken from another place in the record,
as they once were [after a parallel region](bug-readings-in-a-region.md).

## Fix

There is none yet, and none has been tried.

## Cost

None.

## Test

`clocks::replay_may_read_a_clock_more_or_less_often_while_it_waits_for_a_thread` and `clocks::the_process_group_is_replayed` are expected to fail.
