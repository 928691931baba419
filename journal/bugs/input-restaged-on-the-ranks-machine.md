# An input that was staged again from the rank's own machine was lost

## How it showed

Found by an independent test of programs on NFS. An open input was replaced by an identical copy, from the machine of the rank that had it open. After the next checkpoint a killed rank halted the job. With HDF5's lock on the input, a confirmed stop did not resume.

## Cause

The client renames such a file to `.nfsNUMBER` until it is closed. A capture noted that name in place of the true one, and it goes with the process.

## Fix

A rank remembers the last name that was not hidden. If a capture finds an identical copy there, it notes that path, just as if another machine had replaced the file. Any other file is treated as before, so nothing but a proven copy can stand in.

## Test

`tests/cases/check build nfs/input-restaged-on-the-ranks-node-is-lost-on-nfs`, also with `FAULT=stop`.
