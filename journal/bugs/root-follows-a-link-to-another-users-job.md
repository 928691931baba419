# Root's order for one user's job reached another's

## How it showed

Found by an independent test of the operator's tools. One user made a job directory of two links, to another user's key and description. Root's `regrow stop` of it stopped the other job.

## Cause

Root acts as a job's owner, but keeps its right to read. Only the directory's owner was checked.

## Fix

The key must belong to the user too, which is asked of the open file.

## Test

`tests/cases/check build operator/root-follows-a-link-to-another-users-job`.
