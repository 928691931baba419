# A reduction was given the handle of a freed datatype

## How it showed

An independent review of commit 7481b8d found it.
With no failure, a program freed a datatype while an `MPI_Iallreduce` used it, as the standard allows, and made another. Its operation asked for the
size of the datatype, got the other's, and gave `2 4 3 4` for `2 4 6 8`.

## Cause

The reduction kept the datatype, but not its handle, which was given out again.

## Fix

A reduction with a program's operation holds a copy of the handle until it is over. The attributes are deleted with the last copy, as under MPICH.

## Cost

None.

## Test

`a_datatype_may_be_freed_while_a_reduction_uses_it` in `tests/programs/mpi/reductions.c`. It is run by `mpi::on_two_ranks_of_one_machine` and the
tests beside it.
An independent review freed the datatypes of nonblocking and persistent reductions, with an attribute whose callback communicates.
