# A removed log stalled the job

## How it showed

An independent test of real programs found it. The user deleted an open log, and the job halted after five minutes.

## Cause

Every `ESTALE` was taken for an outage.

## Fix

If the server answers for the directory and not for the file, a write's error goes to the program.

## Test

`tests/cases/check build nfs/removed-log-stalls-and-halts-on-nfs`.
