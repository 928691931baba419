# A replay hung behind a partner whose stdout was withheld

## How it showed

An independent test of [the wait for partners](diverged-replay-reaches-a-survivor.md) found it. One of two restarted ranks printed 8 MB on new ground, and the job hung.

## Cause

It waited in `write`, and so took no checkpoint, which the other's full log needed.

## Fix

Once a partner is stuck so, a rank whose own replay has been compared lets go of whatever fills its log or its output.

## Test

`record/replay-hangs-behind-a-partner-whose-stdout-is-withheld`.
