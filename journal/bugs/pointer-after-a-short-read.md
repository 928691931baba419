# The file pointer was wrong after a short read through a view with gaps

## How it showed

An independent tester of the libraries found it. A read of six items met the end of the file, and left the pointer at 2, where MPI and MPICH have 6. A write that followed landed elsewhere.

## Cause

The pointer moved by what had been read.

## Fix

In a view with gaps it moves by what was asked for. In any other it still moves by what was read, as under MPICH. This costs nothing.

## Test

`tests/programs/mpi/short_reads.c`, which the tests in `mpi::` run.
