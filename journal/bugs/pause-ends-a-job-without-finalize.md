# A pause ended a job that does not call MPI_Finalize

## How it showed

An independent test of the core paused three machines for 12 s, while one rank was still writing the result. The job ended with 1 as they woke.

## Cause

The time that others get to follow a rank that has exited began anew only after a recovery.

## Fix

It also does while a machine is suspected or there is no quorum, and when the daemon has itself been paused.

## Test

`record/pause-ends-a-job-without-finalize`.
