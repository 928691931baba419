# A late failure ended a job that does not call MPI_Finalize

## How it showed

In an independent test, all ranks but one had exited with 0 when that one's machine was lost. The job ended with 1 during its replay, with no result.

## Cause

The others get 10 s to follow a rank that exits without `MPI_Finalize`, and that time ran on through the failure.

## Fix

It begins anew when the last rank has caught up. Consensus ends no job for it while a machine is suspected or a rank is recovering, and the daemon asks again later.

## Test

`record/late-failure-ends-a-job-without-finalize`.
