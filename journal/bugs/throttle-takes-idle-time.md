# The throttle took idle time for a slow link

## How it showed

An independent review found it by reading. If every deposit took under 20 ms, the limit became a checkpoint's size over the interval: 140 kB/s for 4 MiB each 30 s.
With a long interval a block could then miss its deadline. It was never seen in a job.

## Cause

A period of measurement went on from one deposit to the next.

## Fix

A deposit that finds no other under way to its machine begins a new period.

## Cost

Deposits that are all shorter than a period are not limited at all.

## Test

`the_time_between_short_deposits_is_not_taken_for_a_slow_link` in `crates/vault`.
An independent review saw it fail without the fix.
