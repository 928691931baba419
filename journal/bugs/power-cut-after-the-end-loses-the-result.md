# A power cut after the end emptied the result

## How it showed

An independent test of the operator's tools found it. The job counted as finished with 0, its result was empty, and its archive could no longer be used.

## Cause

Nothing synced own disks before the exit record was written.

## Fix

[One list has all that must be synced](../syncing-own-disks.md), and a daemon syncs that before it reports a rank's exit.

## Test

`tests/cases/check build operator/power-cut-after-the-end-loses-the-result`.
