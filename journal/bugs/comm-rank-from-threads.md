# `MPI_Comm_rank` from two threads crashed the rank

## How it showed

An independent review of commit 7481b8d found it.
With no failure, two threads that called `MPI_Comm_rank` on a duplicate ended the job with `RefCell already borrowed` and code 134.

## Cause

`MPI_Comm_rank` and `MPI_Comm_size` take no lock, so that they work in parallel regions. For any communicator but the world they borrowed the table of
handles and counted a reference.

## Fix

Each communicator's rank and size are also kept in a table of atomic words that never moves. So these calls are safe at every thread level, where
taking the lock would have helped only `MPI_THREAD_MULTIPLE`.

## Cost

Eight bytes for each communicator.

## Test

`tests/programs/mpi/asking_threads.c`. It is run by `mpi::on_two_ranks_of_one_machine` and the tests beside it.
