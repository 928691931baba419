# A timed wait for a thread makes a replay halt

## How it showed

An independent review killed one rank of programs that reduce the time of each step. The job halted, since its replay had diverged, if the main thread waited in a loop around `future::wait_for`, or in `condition_variable::wait_for`.
So did a Python program with a `ThreadPoolExecutor`, and in about half of the runs one whose second thread only slept. It survived without that thread, and halts at 7481b8d too.

It could also give a wrong answer with exit code 0. A timing that had not yet left the rank was simply wrong after the replay: a task was timed as shorter than its own sleep.

The review also found that [the process group was not replayed](process-group.md).

## Cause

Each timed wait reads a clock, and so does Python's wait for its global lock. How often depends on the other thread. Replay gave out the readings since the last other call in their order, so the program's own were taken from another place in the record,
as they once were [after a parallel region](readings-in-a-region.md).

## Fix

Once a rank has made a thread, a receipt says from which place a reading was taken, by the caller's address and its stack pointer, and whether a timed wait came just before (`interpose/src/time/places.rs`). The two `now` functions of libstdc++ are replaced so that their callers are known.
Where replay is at another place than the record, it passes over readings that lie next to a wait, or it keeps the recorded reading for its own place. If no wait explains the difference, readings are given out in their order as before.
If the record ends in a wait that replay does not need, the next reading is live. The first version lacked that, and repeated kills showed it.
An added wait that runs out twice in a row is shown its deadline, since it would otherwise wait for ever for a clock that stands still.

Python reads a clock from the same place for all its code. So what it reads without its global lock, or in the modules `threading`, `queue` and `concurrent.futures._base`, is not recorded at all (`python.rs`). The program never sees those readings.

## A fix that was undone

Three wrong answers are left.

- One function of the program's may read the clock both for the wait and for a timing, at the same depth of the stack, so that both have one place.
- `gettimeofday` and `time` have no place at all, though they give most waits in C their limits.
- An added wait is shown its deadline as soon as it has run out twice, and the next reading is the earlier one from the record.

Commit 92466033 made a place of the four innermost frames, gave those two calls a place, and kept the clock still for 5 s before it showed a deadline. Its tests passed.
An independent tester then found two programs that had been right, and now got wrong timings with exit code 0 after one failure.

- A stamp from `gettimeofday` that also set a watchdog's limit was taken for a part of that wait, and passed over. That happened in 6 runs of 6.
- One helper with `future::wait_for` that 200 functions called had 200 places, of which nothing had been learnt yet, and timings were passed over in 5 runs of 10. Without the fix that happens only if the helper is inlined in each.

Those programs are as ordinary as the ones that it mended, and more places only move the guess, so the fix was undone.

## Still open

One call of a clock may serve both the wait and a timing, as when the loop's last reading is kept. Replay has to answer that call before it knows whether the other thread will have finished, so no answer is right for both outcomes.
A loop of Python code that works out its own limits has one place for everything.

A loop that only replay makes may wait for the clock itself. It must then be shown a time beyond the record's next reading, so either that reading changes, or the clock runs backwards.
To change it would halt every program that sends it, and that includes any whose `wait_for` with a predicate runs out, though it never sees the wait's readings. The two make the same calls, so the reading is kept.
Such a loop is never shown its deadline if it reads the clock from two places in turn, as one around `future::wait_for` does, so replay hangs. It did before, too. No fix has been tried.

Nor does replay stay in step beyond 65,535 readings between two other calls, which a wait of a millisecond reaches in about a minute. The count overflows into the number of the next call, and the job halts.
No fix has been tried. More bits for the count would leave too few for the calls of a long job, and to stop recording such readings would halt programs that now survive, which take as many each time and send them.

## What an independent tester found

That tester killed ranks and machines under OpenMP with timers, Fortran's clocks, C++ with libstdc++ linked either way, and Python with pools, locks, events and children. Three things failed, and have been fixed.

- Python with a second thread crashed as soon as it started `tracemalloc`, with no fault. To look up the module's name allocated a string, that took a lock, and Python reads a clock for each lock. The name is now read without an allocation.
- A wait that ran out twice in replay alone changed a reading that the record had, to that wait's deadline. Only a reading with no outcome in the record is changed now.
- Replay took a later task's reading if the program took only one between two waits. A future of libstdc++ reads the clock after its wait only if it was woken, and replay passed over the program's reading to find the next of those.
  It no longer passes over a place that has been seen to come directly after the one that it is at.

## Cost

In a rank with threads, a reading from another place than the last has a receipt that is about 8 bytes longer, and has one even if the clock has not moved. Python with threads looks up the name of the running module at each reading. Neither was measured. There is a new kind of receipt.
A reading that replay adds shows the time of the next recorded one, or the deadline of its wait, which the next may be earlier than.

## Test

In `clocks`: `replay_may_read_a_clock_more_or_less_often_while_it_waits_for_a_thread`, `so_it_may_in_the_timed_waits_of_cpp`, `a_timing_that_is_never_sent_is_right_after_such_a_replay`,
`a_failure_in_the_middle_of_such_a_wait_leaves_a_record_that_can_be_replayed_again` and `so_it_may_while_python_waits_for_its_global_lock`.
For the tester's finds: `python_with_a_second_thread_may_trace_its_allocations`, `a_wait_that_only_replay_makes_changes_no_recorded_reading`, `and_if_only_one_reading_lies_between_two_waits` and `replay_may_leave_out_sixty_thousand_timed_waits`.
The three wrong answers have tests that are expected to fail: `so_it_may_if_one_function_reads_the_clock_for_the_wait_and_the_timing`, `so_it_may_if_the_wait_reads_the_time_of_day`, `so_it_may_if_the_wait_reads_whole_seconds` and `nor_does_it_make_the_clock_run_backwards`.
`so_it_may_if_the_last_reading_of_the_wait_is_the_timing`, `nor_does_one_that_waits_for_the_clock_itself`, `such_a_wait_ends_though_it_reads_the_clock_twice_each_time` and `so_it_may_seventy_thousand` are expected to fail.
