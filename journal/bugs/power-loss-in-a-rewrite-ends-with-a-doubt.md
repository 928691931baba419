# A power loss in a rewrite left a doubt

## How it showed

An independent test of files on NFS found it. The file was right, and the job ended with 1.

## Cause

Nobody can tell a machine without power from one that is cut off, whose write may yet land.

## Fix

The last rank to end [puts a copy in the file's place](../nfs-calls-in-flight.md#the-fence), so that the write finds a stale handle.

## Test

`tests/cases/check build nfs/power-loss-in-a-rewrite-ends-with-a-doubt`. `nfs/late-write-lands-after-the-end` and `tests/emulated/run build call-never-answered` heal the link afterwards.
