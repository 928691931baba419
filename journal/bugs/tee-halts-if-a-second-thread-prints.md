# A second thread that printed through `tee`, or unmapped a file, halted a replay

## How it showed

An independent test of files found both at 917f4ba3. One killed rank halted the job.

## Cause

These calls make receipts, but took no turn. So replay did not keep them in their place among the main thread's calls.

## Fix

They take turns like other file calls. So do `fchdir` and `memfd_create`, which had the same mistake.

## Test

The cases `files/tee-halts-if-a-second-thread-prints` and `files/second-thread-that-unmaps-a-file-halts`.
The other two calls are in `threads::a_replay_that_is_early_waits_for_a_thread_that_naps_before_its_file_calls`.
