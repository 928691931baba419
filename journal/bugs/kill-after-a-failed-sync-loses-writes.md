# A rank that was killed just after a failed sync lost its writes

## How it showed

[The simulator of files](../file-simulator.md) found it in its first sweep with two faults. The file lacked the bytes, and the job would have exited with 0.

## Cause

A file server's client drops the writes of a sync that fails, and says so once. The rank was killed before it had made them again.
Its successor on the same machine took the predecessor's word that the kernel had them, and its own sync succeeded.

## Fix

That word now counts only for a machine's own disk. On a file server the successor compares the run with the file, as it does after a lost machine.
To withdraw the word before each sync would not do, since a neighbour's sync can take the error too.

## Cost

If another rank has written over those bytes with no message between, a killed rank now halts the job, as a lost one does.

## Test

`a_rank_that_is_killed_after_a_failed_sync_loses_no_write` in `tests/file-sim`.
