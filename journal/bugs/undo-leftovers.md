# A finished job left the list of what its resumes had put back

## How it showed

The audit's scenario `set-aside` found `undo/touched` after a job had been resumed and had finished. The records are promised to be freed then.

## Cause

Only the records of each cut were freed. That list and the marks in `undo/remade` belong to no cut.

## Fix

The console deletes them too, once the job has finished.

## Cost

None.

## Test

`undoing::every_kind_of_change_by_a_rank_a_child_or_a_script_is_taken_back` in `tests/e2e`, and that scenario.
