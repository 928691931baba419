# Clocks that tick gave wrong timers

## How it showed

Independent reviews of two earlier fixes showed the first two cases by tests. Who found the third was not recorded.
Ten timers that were read at one place, and whose kind was in no register, had totals that were off by 29% in the simulation, and by 56% in a job on a loaded computer.
A rank that was restarted just as its readings became rare was shown 31 ns for a second. The halo benchmark printed a median step of 0.3 us, where it was about 200.

## Cause

A clock that ticks shows a place all its time in one piece. The library cannot see what the program does with an interval, so it cannot tell [such timers](shared-timers.md) from a single one.
A reading that has not moved leaves no receipt, so a successor [must stand still](clock-stands-still.md) for as many readings as its predecessor may have taken.

## Fix

No clock ticks. Every reading is exact, `MPI_Wtick` is a microsecond, and the code for ticks is gone. `--clock-slack` is accepted so that scripts go on working, and has no effect.

At first ticks were kept for users who gave that option, and both bugs with them. Neither has a sound fix: a timer's kind may be anywhere in memory, and a successor cannot know how many readings left no receipt.
The guess at a reading's place had also been [broken by an unrelated change](own-frame-hides-the-caller.md). The other entries on clocks that tick, and the unit tests that they name, are about the code up to 4cbc498.

## Cost

**Each send that follows a reading waits for the loggers.** Earlier runs on a loaded computer had fast loops [2.5 to 5 times as slow](../ticking-clocks.md) for that. In two short turns of the halo benchmark, with three
machines on four cores of a heavily loaded computer, it took 2.86 and 2.85 s, against 1.47 and 2.53 s with `--clock-slack 10s`. On a quiet one it has since taken [3.05 times as long as under Open MPI](../earlier-measurements.md#on-the-same-cores), with all the other fixes, where 7481b8d took 0.99.
A program that seldom reads a clock loses nothing. No option buys that speed back, and the halo benchmark times every step.

## Test

`clocks::timers_whose_kind_is_only_in_a_global_variable_have_the_right_totals`, `clocks::a_clock_goes_on_after_a_failure_that_strikes_just_as_readings_become_rare`
and `clocks::no_interval_is_off_by_more_than_the_resolution`, which all run with the option too, as does the audit's `clock-slack`.
The tests that allowed an error of 67 ms or more now allow a microsecond. One no longer counts the receipts that hold sends, since each reading is now one.
An independent review killed ranks that spun on a clock for 100 million readings, where no daemon grew beyond 150 MiB, and some of 128 that timed every step. It found that [timers counted the daemon's work](timers-count-the-daemon.md).
