# Regrow's own frame hid the place from which a clock was read

## How it showed

One of the project's own tests found it.
After a change to the heap, which has nothing to do with clocks, a test of timers under `--clock-slack` failed in CI. In 8 of 8 further runs the totals were 6 to 65% of the truth.
The default, exact clocks were not affected.

## Cause

The places that read a clock are told apart by the 96 words of stack above the function that Regrow is entered by. The compiler had begun to inline the whole reading into that function.
Its frame grew from 224 bytes to 5 KiB, so none of those words was the program's, and the starts and ends of all timers seemed to be one place.

## Fix

The four functions by which a clock is read leave their work to functions that are never inlined. Their frames are now 128 bytes at most.

## Cost

One more call for each reading. That was not measured.

## Test

`clocks::timers_that_share_a_place_in_no_fixed_order_have_the_right_totals`, which failed without the fix.

An independent review ran four timers with places of their own for 20 s with `--clock-slack 10s`, and their totals were within 1.5% through `MPI_Wtime` (C and Fortran), `clock_gettime`, `gettimeofday` and `system_clock` (C++ and Fortran), and within 4.3% through `cpu_time`.
