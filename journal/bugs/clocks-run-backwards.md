# Readings that are not recorded ran backwards

## How it showed

An independent review of commit 7481b8d found it.
After a restore, processor time started again from zero in other threads, and for `getrusage(RUSAGE_THREAD)` in any thread. With no
failure, the main thread's monotonic clock went back by 0.26 s after a reading that it took while another thread was in MPI.

## Cause

Those readings were the kernel's. The last kind is exact, and the next came from a clock that ticks, and so is behind.

## Fix

`interpose/src/time/unrecorded.rs` adds the processor time that was used before a restore, for the process and for each thread. After the main
thread has had an exact reading in that way, its next recorded one shows the true time, with a receipt. In replay that one is the predecessor's, so there it
can still be the earlier of the two.

## Cost

One more receipt after each such reading, and the time that the clock was behind goes to one timer.

## Test

`clocks::processor_time_goes_on_after_a_restore_in_every_thread` and `clocks::a_reading_beside_a_thread_that_is_in_mpi_is_not_ahead_of_the_next`.
An independent review read the changed tests, and ran these on two cores.
