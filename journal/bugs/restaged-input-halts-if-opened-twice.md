# An input that was opened twice could not be staged again

## How it showed

Found by an independent test of files. A rank opened an input for the second time, an identical copy replaced it, and a failure before the next checkpoint halted the job.

## Cause

To spare output that is reopened at every step, a file's contents were learnt only at its first opening.

## Fix

They are learnt at each opening that finds the size and time of the first. A large file's digests are in the job directory by then, so it is not read again.

## Test

`tests/cases/check build files/restaged-input-halts-if-opened-twice`.
