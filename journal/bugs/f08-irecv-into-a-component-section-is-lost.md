# A nonblocking receive into `cells%salt` was lost

## How it showed

Found by an independent test of the bindings. `MPI_Irecv(cells%salt, ...)` completed, and the cells never got the message. Persistent requests and `MPI_Get_address` went wrong likewise.

## Cause

Every gfortran from 8 to 15 copies a section of components in and out around the call. The library never learns where the section is.

## What was tried

A `bind(C)` interface passes `cells%salt` itself, but still a copy of `sea%cells%salt`. From version 12 it also gives [wrong distances after `a = pack(...)`](f08-sends-wrong-data-with-gfortran-11.md),
which the library could not tell from a row of a matrix, and 12 stops with an internal error at a polymorphic array. `TARGET` on the dummy changes nothing.

## Made safe, and still open

From version 12 a variable's bounds are passed from 1, and a copy's from 0. With those versions Regrow's module calls other names, which end the job if a copy would be used after the call.
`MPI_SUBARRAYS_SUPPORTED` is now false for gfortran, so a program that asks takes its other way. That is all that the first script needed to pass, so it gave way to stricter tests.

An independent test of this change found two valid forms that are now refused too: a pointer function's result, and an allocatable dummy of assumed rank, if counted from 0.
Their descriptors are those of a copy. `mpifort` now [lets the first through](f08-refuses-a-pointer-that-is-counted-from-zero.md).

`mpifort` [asks the compiler](../asking-gfortran.md), and so refuses the copy with every version. A program with MPICH's module gets the library's check if the `.comment` sections of all that call `mpi_f08` name only GCC 12 or later.
With an earlier version and without `mpifort`, a copy cannot be told from an array whose bounds begin at 0, and the message is still lost.

## Test

`fortran_arguments::`, two of whose tests are expected to fail. flang is right in all.
