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
A second independent tester found jobs that print heavily to a file 2 to 8 times slower, on a busy computer. Lines that C++ prints in pieces to a shared log can now be torn, as they are under MPICH.

## Still open

That tester also found two halts. Replay compares what has been printed, so it halts if threads print their lines in another order, or if a handler had printed a line about the signal that ended the rank.
Before, such lines were compared only once they had been flushed. A buffer would bring the lost lines back, since a rank that another's abort ends cannot flush it. An honest halt is better than lost output, so the fix stays.
Both were mended later. See [output that a replay does not repeat](../output-that-differs.md).

## Test

`output::what_a_rank_has_printed_and_not_flushed_outlives_the_abort_of_another` and `output::what_a_fortran_rank_has_printed_to_a_file_outlives_its_own_abort`.
`watchdogs.c` now gives stdout a buffer itself, so that the tests of `endings` still show that an abort flushes one.
