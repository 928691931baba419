# Time stood still in the history after a leader whose clock was ahead

## How it showed

An independent review of commit 7481b8d found it.
With clocks that differed by a day, the summary counted 12 of the 24 lost machines that `regrow events` listed. The events all had one time, so the failures seemed to overlap.

## Cause

A decision was dated by the greater of the leader's clock and the last decision's date.

## Fix

A daemon that sees a decision from its future dates its own from there on (`control/src/control/spreading.rs`).

## Cost

Dates follow the clock that was furthest ahead among those that have led, until the leg ends.

## Test

`time_goes_on_in_the_history_after_a_leader_whose_clock_was_ahead` in `crates/control/tests/network/failures.rs`. The job with 24 losses was not run again.
An independent review read it.
