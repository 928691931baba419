# A window's address depended on timing

## How it showed

An independent review of commit 7481b8d found it by reading. A program that sent or printed the address from `MPI_Win_allocate_shared` could have sent another in replay, and halted the
job.

## Cause

The memory came from Regrow's own heap, whose addresses depend on timing and on replay.

## Fix

It comes from the program's allocator, like that of `MPI_Alloc_mem`. A size that cannot be had is now an error, and no crash.

## Cost

None.

## Test

`a_window_is_memory_of_the_program` in `tests/programs/mpi/environment.c`. It is run by `mpi::on_two_ranks_of_one_machine` and the tests beside it.
