# Preallocating failed in a write-only file

## How it showed

An independent test of MPI calls found it. Without `fallocate`, the call gave `MPI_ERR_IO`.

## Cause

The C library's stand-in reads the blocks that exist.

## Fix

Such a file is given space from its end on. Its holes get none.

## Test

`tests/cases/check build mpi/preallocate-fails-in-a-write-only-file`.
