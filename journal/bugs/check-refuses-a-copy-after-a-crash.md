# The check refused a copy that had crashed

## How it showed

An independent test of the operator's tools found it. A copy was resumed, and ended before its first new archive. `resume --check` then gave 2 for a file that was there, so the batch script never went on.

## Cause

Ranks translate the archive's ids by `undo/copies`, and the check did not.

## Fix

Every check begins with that translation (`Undo::as_taken_up`).

## Test

`tests/cases/check build operator/check-refuses-a-copy-after-a-crash`.
