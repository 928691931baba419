# A power cut took a rank's change from an archive

## How it showed

An independent test of the operator's tools found it. After `regrow stop` had given 75, a power cut took back stores through a mapping, a file that was published by `link`, and a `truncate` by path. The resume ended with 0.

## Cause

Each kind of change had to add itself to what a capture syncs, and these did not.

## Fix

[One list has all that must be synced](../syncing-own-disks.md).

## Test

`tests/cases/check build operator/power-cut-loses-a-ranks-change-from-an-archive`. `operator/confirmed-stop-does-not-resume` has other kinds of change.
