# Empty blocks and alike members had other extents than under MPICH

## How it showed

An independent review of [the fix for structs](struct-with-a-resized-member.md) found it.
With no failure, `MPI_Type_vector(3, 0, 2, MPI_INT)` had an extent of 0 for 16, and a struct of an `int` at 0 and an `unsigned` at 5 had 12 for 9.

## Cause

Regrow gave a datatype with no bytes no bounds, and padded every struct whose members had different handles. MPICH gives empty blocks a place if all
blocks have one length. It takes integers of one size for one datatype, and so a duplicate and its original, and pads no struct of one datatype.

## Fix

Both rules follow MPICH 4.0.2 (`mpi/src/datatype/construct.rs`). So do an `MPI_LB` or `MPI_UB` of length 0, and the padding of a negative extent.
Size, lower bound and extent then agreed for 287,000 random nested datatypes, which included those markers and negative extents.

One difference is kept. MPICH does not align `MPI_REAL16` and `MPI_COMPLEX32`, so its struct of one of those and an integer is shorter than the compiler's,
and an array of them arrives garbled. Regrow gives the compiler's extent. The true bounds of a datatype with no bytes were not compared.

## Cost

A program that relies on the standard's rule gets MPICH's extent, as it does under MPICH.

## Test

`mpi::a_vector_of_empty_blocks_has_the_bounds_that_mpich_gives_it`, and the two tests after it. `tests/programs/odd_bounds.c` prints the same under MPICH.
An independent review found the same size, lower bound and extent for 30,000 more. In the true bounds MPICH counts a member with no bytes, and Regrow, like the standard, does not.
