# What a rank had printed was lost when the job aborted

## How it showed

An independent tester found it, with no failure. A Fortran model whose stdout was a file printed why it gave up and called `MPI_Abort`, and the file was empty.
A C program lost its last lines if another rank aborted. Ranks that took turns to print to one log left their lines in another order than under MPICH.

## Cause

MPICH's `MPI_Init` makes `stdout` unbuffered, and its launcher sets `GFORTRAN_UNBUFFERED_PRECONNECTED`. Programs rely on both, and Regrow did neither.

## Fix

Regrow does both. A value of that variable in the job's environment is kept, and a program may call `setvbuf` after `MPI_Init`.

## Cost

Each print is a write, as under MPICH. If stdout is a file, that write waits for the rank's receipts, like any other change to a file.

## Test

`output::what_a_rank_has_printed_and_not_flushed_outlives_the_abort_of_another` and `output::so_does_what_a_fortran_rank_has_printed_to_a_file_before_its_own`.
