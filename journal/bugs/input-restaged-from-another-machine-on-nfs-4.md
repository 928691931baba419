# On NFS 4, a checkpoint forgot what a replaced input had held

## How it showed

Found by an independent test of programs on NFS. An open input was replaced by an identical copy from the login node. From the next checkpoint on, stops were refused and a killed rank halted the job.

## Cause

A trace showed it. The client answered one `statx` for the deleted file, with a new time of change, so the capture began to learn the contents anew. The `statx` after the read gave `ESTALE`, and the known digest was replaced by none.

## Fix

If nothing could be learnt, the file has been deleted on its server, and its size and time of modification are the same, the rank keeps what it knew. On NFS 3 it always has, since there the first look fails.

## Test

`tests/cases/check build nfs/input-restaged-from-the-login-node-is-lost-on-nfs-4`, also with `FAULT=stop`.
