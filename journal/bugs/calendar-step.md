# A step of the calendar ended a timed wait early

## How it showed

The project's own tests found it, and an independent review of commit 7481b8d found its cause.
Three `clocks::` tests failed with "sem_timedwait ended early" on a virtual machine whose host stepped its calendar. A step backwards
would have made the wait too long.

## Cause

A program's calendar is the job's time, which follows the machine's monotonic clock. Its deadline was turned into one on the machine's
calendar (`interpose/src/time/deadlines.rs`), and the kernel moves such a wait with every step.

## Fix

The kernel gets every deadline on its monotonic clock. `FUTEX_LOCK_PI` knows only the calendar, so it becomes `FUTEX_LOCK_PI2`. Before
Linux 5.14, which lacks that, it is repeated if it ends early. A step backwards can still prolong that one wait there.

The other readers of the calendar were looked at. The daemons' timers, leases and timeouts, and the tests' patience, are monotonic.
The calendar dates events, aligns ticks, and says how far the job's time has gone on when a rank is restarted, which never takes it
backwards. A daemon that starts again under a calendar that was set back waits until its predecessor has been declared lost.

## Cost

None.

## Test

`a_step_of_the_calendar_neither_shortens_a_wait_nor_prolongs_it`, in `crates/interpose`. Its thread misreads the calendar by an hour,
which is the same as a step between the reading and the wait. No clock is set.
An independent review read the fix, and ran timed waits under load.
