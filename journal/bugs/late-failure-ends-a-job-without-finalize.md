# A late failure ended a job that does not call MPI_Finalize

## How it showed

In an independent test, all ranks but one had exited with 0 when that one's machine was lost. The job ended with 1 during its replay, with no result.

## Cause

The others get 10 s to follow a rank that exits without `MPI_Finalize`, and that time ran on through the failure.

## Fix

It begins anew when the last rank has caught up. Consensus ends no job for it while a machine is suspected or a rank is recovering, and the daemon asks again later.

## Still open

A rank has caught up with its last receipt or send. If it then has over 10 s of quiet work to repeat, the job still ends with 1. `record/quiet-replay-ends-a-job-without-finalize` is expected to fail.

## Test

`record/late-failure-ends-a-job-without-finalize`.
