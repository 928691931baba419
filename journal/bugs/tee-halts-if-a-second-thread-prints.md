# A second thread that printed through `tee`, or unmapped a file, halted a replay

## How it showed

An independent test of files found both at 917f4ba3. One killed rank halted the job.

## Cause

These calls make receipts, but took no turn. So replay did not keep them in their place among the main thread's calls.

## Fix

They take turns like other file calls. So does `fchdir`, which had the same mistake.

## Test

The cases `files/tee-halts-if-a-second-thread-prints` and `files/second-thread-that-unmaps-a-file-halts`.
