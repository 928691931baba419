# An append that was ended twice made another rank repeat its line

## How it showed

[The simulator of files](../file-simulator.md) found it, with two faults. Two ranks appended equal lines. One was paused, and the other lost, each before it had ended its claim.
The log had the line three times, and the job ended with 0.

## Cause

The first rank's successor took the second copy for its own. Its predecessor woke, and ended the same claim with the first copy. The other rank's successor then found both copies taken.

## Fix

Of a rank's entries for one append, only the latest incarnation's counts.

## Test

`an_append_that_two_incarnations_have_ended_is_where_the_later_says` in `crates/files/src/claims.rs`.
The seed that found it stopped doing so after an unrelated change, which moved the steps, and 3,600 runs of a program made for it missed it too.
