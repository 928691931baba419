# A program's reduction got operands that were cut up

## How it showed

An independent review of commit 7481b8d found it.
With no failure, an `MPI_Allreduce` of 101 pairs, counted as 202 doubles and with an operation of the program's, gave 43 wrong pairs. The standard
allows cutting between any two items, but MPICH never does, and programs rely on that.

## Cause

Above 1 KiB (16 KiB for `MPI_Reduce`) operands were cut into shares, whatever the operation.

## Fix

A program's own operation reduces whole operands to one rank, which broadcasts the result if all need it. The order, and so the bits, are as before.

## Cost

Such a reduction of a long operand is slower, since the ranks no longer share the work, and a rank that leads a group holds a copy for each of its
parts. This was not measured. Predefined operations are unchanged.

## Test

`an_operation_of_the_program_gets_whole_operands` in `tests/programs/mpi/reductions.c`. It is run by `mpi::on_two_ranks_of_one_machine` and the tests
beside it.
An independent review compared eleven kinds of reduction with MPICH, in place and between groups too, and killed ranks during such reductions.
