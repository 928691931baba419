# A struct took its bounds from a resized member alone

## How it showed

An independent review of commit 7481b8d found it.
With no failure, a struct of a resized member and a plain one had an extent of 16 where MPICH gives 24, so an array of them arrived garbled. Members
that were subarrays, had size 0 or held an `MPI_UB` differed too.

## Cause

Regrow followed the letter of the standard, by which resized bounds win in every datatype made from them. MPICH 4.0, whose binaries Regrow runs, lets
every member count.

## Fix

Bounds follow MPICH. Every member counts, `MPI_LB` and `MPI_UB` set the bounds of their own struct alone, and only a struct of several datatypes is
padded.

## Cost

A program that relies on the standard's rule gets MPICH's extent now, as it does under MPICH.

## Test

`every_member_counts_for_the_bounds_of_a_struct` in `tests/programs/mpi/datatypes.c`, which passes under MPICH too. It is run by
`mpi::on_two_ranks_of_one_machine` and the tests beside it.
An independent review compared 28,000 random datatypes with MPICH, and found [two more differences](empty-blocks-and-alike-members.md).
