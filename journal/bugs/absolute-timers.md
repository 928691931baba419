# A timer for an absolute time struck at the wrong moment

## How it showed

It was found by reading. Who found it was not recorded. After a rank had moved to a machine that had been up for longer, a timer for an hour from now struck at once. So would a watchdog that was set in replay.

## Cause

`timer_settime` and `timerfd_settime` went to the kernel unchanged, which took the deadline for a time on its own clock.

## Fix

The timer's clock is looked up in `/proc`, and the kernel is given the time that is left on the job's clock (`interpose/src/time/deadlines.rs`). In replay that counts from the
latest reading. A deadline that has passed stays absolute, so that a periodic timer keeps its phase. The clocks of particular threads are not translated.

## Cost

To set such a timer opens a file in `/proc`. That was not measured. A process with no descriptor to spare gets the old behaviour.

## Test

`clocks::timers_for_an_absolute_time_hold_on_a_machine_whose_clocks_differ`.
An independent review killed a rank seven times that waited for such a timer in every step, with and without checkpoints, and none struck early.
