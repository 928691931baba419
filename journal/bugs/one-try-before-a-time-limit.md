# `join` and a standby launcher tried only once before a time limit

## How it showed

Found by an independent test of the operator's tools. Ranks had a child for a few seconds. A drain of lent nodes was called off, and Slurm then killed them all at once. A standby launcher's stop was refused, and the job ran into its limit.

## Cause

Neither tried again, though the batch script did.

## Fix

Both try until they succeed.

## Test

`batch::time_limits::`.
