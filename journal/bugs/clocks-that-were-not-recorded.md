# Some clocks were not recorded

## How it showed

An independent review found by reading that `CLOCK_TAI`, and the clocks of `clock_getcpuclockid` and `pthread_getcpuclockid`, gave other readings in replay.
A program that printed them halted the job after a failure, and one that only decided by them could go on with another decision.
`clock_getcpuclockid(getpid())` failed in a rank that had started afresh.

It also found that a tick whose first reading came just before its end could give a processor clock a rate in the thousands, which widened `MPI_Wtick` for good.

## Cause

Only clocks with one of eight names were recorded, and the rank's process id was not translated in a clock's id. The rate was taken over however short a time.

## Fix

`CLOCK_TAI` is the calendar plus the lead that the first incarnation found. The id of the rank's own processor clock, or of the calling thread's, means the same as its name.
Each reading of any other clock is a receipt. A rate is taken only over half a tick or more.

## Cost

One receipt for each reading of another thread's processor time. A rank's first receipts have one more number. No time was measured.

## Test

`clocks::atomic_time_and_the_processor_time_of_a_named_process_or_thread_are_replayed`, and `a_lump_of_processor_time_at_the_end_of_a_tick_does_not_widen_the_resolution` in `crates/interpose`.
An independent review saw both fail without the fix.
