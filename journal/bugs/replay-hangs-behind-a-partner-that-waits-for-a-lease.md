# A replay hung behind a partner that waited for a lease

## How it showed

An independent test of [the wait for partners](diverged-replay-reaches-a-survivor.md) found it. Three ranks were restarted where their logs could not spill, and the job hung.

## Cause

One's full log needed the checkpoint of another, whose lease was withheld. It told only the partners that still awaited its answer.

## Fix

It tells all its partners.

## Test

`record/replay-hangs-behind-a-partner-that-waits-for-a-lease`.
