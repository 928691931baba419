# An error handler that jumped out kept other threads out of MPI

## How it showed

An independent review of commit 7481b8d found it by reading. In a program that asked for `MPI_THREAD_MULTIPLE`, after an error handler had left by `longjmp`, any other thread waited for
ever in its next call.

## Cause

The failed call held the lock that makes threads take turns, and never returned to release it.

## Fix

The lock is released while the program's error handler runs, and taken again if that returns.

## Cost

None. The thread that jumped keeps the library's stack as before, so later calls run on the program's.

## Test

`leave_a_call_by_its_error_handler` in `tests/programs/mpi/racing_threads.c`. It is run by `mpi::on_two_ranks_of_one_machine` and the tests beside it.
