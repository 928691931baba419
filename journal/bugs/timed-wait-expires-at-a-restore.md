# A thread's timed wait ran out at a restore

## How it showed

An independent test of programs found it. Workers that end after 8 s without work ended at once when their rank was restored from an older checkpoint, or resumed. The sum was wrong, and the code was 0.
Python's `faulthandler.dump_traceback_later` killed a resumed job in the same way.

## Cause

The clocks leap to the present at a restore. A wait that was made again after the leap found its deadline passed, so a race decided.

## Fix

A wait for another thread is measured in running time, which leaves the leap out. It counts from the thread's latest reading, and a loop that waits again for the same deadline keeps its end (`interpose/src/time/second_threads.rs`).
C++ reads the clock to learn whether a wait has run out. After one that was woken in time, that one reading leaves the leap out too.

At first a reading from before the restore counted for any deadline. An independent test gave a thread one that another had made later, and the wait lasted as long as the stop. Now it counts only for a deadline that the leap has passed.

A thread that compares readings by itself still sees the leap, as it would after a pause of its process.

## Test

`clocks::a_threads_timed_wait_for_another_outlasts_a_stop_that_is_longer_than_its_limit`.
