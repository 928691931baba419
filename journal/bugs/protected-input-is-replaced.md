# A write-protected input that was replaced halted a recovery

## How it showed

The known issues admitted it. A rank read such a file, the user put a new version in its place, and the rank failed.

## Cause

To save time, only digests of those reads were kept.

## Fix

They are kept in `JOB/reads`, as those of any large file, and cost as much. Only if that has no room is a digest left, which is still open.

## Test

`limits::a_rank_survives_a_failure_after_a_protected_input_has_been_replaced`
