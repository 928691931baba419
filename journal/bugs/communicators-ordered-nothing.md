# Making a communicator was no barrier

## How it showed

An independent tester of the libraries found it. One rank wrote a file, all called `MPI_Comm_split_type`, and all read the file. Under MPICH every rank found it, and under Regrow one of four did.
So it was with `MPI_File_set_info`, and with `MPI_Comm_dup`, `MPI_Comm_create` and the topologies unless rank 0 wrote.

## Cause

MPI does not promise a barrier there. Regrow only broadcast a context, or sent nothing.

## Fix

Every agreement on a context begins with a barrier, and `MPI_Comm_split_type` makes one. `MPI_File_set_info` is a barrier too.

## Cost

One barrier for each such call, which was not measured.

## Test

`tests/programs/mpi/barriers.c`, which the tests in `mpi::` run.

An independent tester ran the parts of MPICH's suite for communicators, topologies and files, and made communicators of most kinds through kills, stops and crashes, and found nothing.
