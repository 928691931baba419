# A short read spoilt the buffer

## How it showed

An independent test of MPI calls found it. A read that met the end of a file zeroed up to three further bytes. Replay did not, and the job halted.

## Cause

A direct read puts the padding of NFS's reply in the buffer.

## Fix

Direct reads go through a buffer of Regrow's.

## Test

`tests/cases/check build mpi/short-read-on-nfs-spoils-the-buffer-and-the-replay`.
