# A stop dropped a pending `SIGUSR1`

## How it showed

An independent test of files found it. A rank was computing when the signal came, and the job was stopped. The other ranks had had it, and that one never got it.

## Cause

A checkpoint has the number of the last signal that its rank took, but no daemon of the next leg offered the old leg's.

## Fix

An archive has the last that each rank had been offered, and the next leg offers the greatest of those to all. One that would kill the program is dropped, or no resume could get past it.

## Test

`tests/cases/check build files/stop-drops-pending-user-signal`.
