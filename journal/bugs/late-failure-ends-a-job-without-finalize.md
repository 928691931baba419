# A late failure ended a job that does not call MPI_Finalize

## How it showed

In an independent test, all ranks but one had exited with 0 when that one's machine was lost. The job ended with 1 during its replay, with no result.

## Cause

The others get 10 s to follow a rank that exits without `MPI_Finalize`, and that time ran on through the failure.

## Fix

It begins anew when the last rank has caught up. Consensus ends no job for it while a machine is suspected or a rank is recovering, and the daemon asks again later.

An independent test then found that a rank counts as caught up with its last receipt or send, and may have long quiet work to repeat after that.
So a failure lengthens the time, by the age of the exited rank's own checkpoint before last. That is an estimate: a failed rank whose checkpoint is far older than the others' can still be too late.

## Test

`record/late-failure-ends-a-job-without-finalize` and `record/quiet-replay-ends-a-job-without-finalize`.
