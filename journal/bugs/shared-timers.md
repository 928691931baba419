# Timers that share a place were off by up to 41%

## How it showed

The project's own tests had shown it, and an independent review of commit 7481b8d listed it as a bug.
With `total[kind] += now() - start` for kinds in no fixed order, and with the timers of an interpreted program, a total over 20 s missed the aim of 5%.
The tests' bounds had been moved to fit.

## Cause

A clock that ticks pays each place its own time once in a tick. Timers that shared a place were only sampled.

## Fix

While a place is watched, words of its registers and stack that go back and forth among a few values are found, and each value is paid its own time.
An interpreter's clocks are exact. So are the intervals of any places beyond the first 1,024, which used to be pooled.
A length that is rare at its place is paid twice as soon. The bounds of 2%, and the seldom kernel of 2,000 us, are back in the simulated tests.

**It is not mended where nothing tells the timers apart:** a kind that is only in a global variable, or that does not come back within a place's first 64 readings.
To the library such a program is the same as one with a single timer. Sampling ten equal timers to 5% takes a receipt at about every third reading
(calculated), so the only remedy is that no program's clock ticks. That [made fast loops 2.5 to 5 times as slow](../ticking-clocks.md).

## Cost

One more held send in each tick for each value, also where the word has nothing to do with timers. An interpreted program waits for its loggers at each
send that follows a reading. Neither was measured in a real job.

## Test

`so_have_such_kernels_of_any_lengths_if_a_register_says_which_is_timed` in `crates/interpose`, `clocks::timers_that_share_a_place_in_no_fixed_order_have_the_right_totals`
and `clocks::the_clocks_of_an_interpreted_program_are_exact`.
An independent review ran these under heavy and changing load, which showed [another bug](loop-speeds-up.md), and added
`ten_equal_kernels_whose_kind_is_only_in_a_global_variable_have_the_right_totals`, which was expected to fail.
Since then [no clock ticks](timers-under-ticks.md).
