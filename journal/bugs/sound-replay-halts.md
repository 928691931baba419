# Three ways in which the replay of a sound program halted

## How it showed

An independent review of commit 7481b8d found all three.

1. A rank received from `MPI_ANY_SOURCE`, called `ftell` and printed who had sent. After one kill it printed another order.
2. A rank that only sent, and timed each send, survived one kill, and halted at a second before its next checkpoint.
3. A program that first called `MPI_Wtick` in the tick in which the resolution widened could be told another value in replay.

## Cause

1. A seek, or a write that continues a file, has no receipt until the next send, and output does not wait for one. The successor broke new
   ground there, while its predecessor had gone on by its forecasts.
2. The 65,536th reading since a wait has the number of an ordinary call. The first successor was silent there, and the second needed its receipt.
3. The resolution widened at a reading that made no receipt.

## Fix

1. A rank that has forecasts of wildcards or choices writes that receipt before a wait or a choice returns.
2. No successor is silent at such a reading.
3. The resolution widens only when a receipt is applied.

## Cost

In the first case, one small receipt for each wait that follows such a file call. The next send would have written it anyway. It was not measured.

## Test

`a_forecast_is_followed_beyond_a_call_that_was_passed` in `crates/protocol/tests/engine`. `a_successor_is_not_silent_at_a_glance_that_has_overflowed`
and `the_resolution_does_not_widen_at_a_silent_reading` in `crates/interpose`.
An independent review read the changed tests, and ran these on two cores.
