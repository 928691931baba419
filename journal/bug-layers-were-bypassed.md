# A shared library that wraps MPI's calls was bypassed

## How it showed

An independent tester of the libraries found it. A layer that divides `MPI_COMM_WORLD` was never called if it was in a shared library. With no failure, the program gave another answer than under MPICH, and exited with 0.

## Cause

Regrow's library is preloaded, so its `MPI_` names came before those of every other shared library.

## Fix

At the program's first call, `mpi/src/abi/layers.rs` lists the libraries that name a `PMPI_` call and are no MPI themselves. Each `MPI_` name goes on to such a library's definition, if that is the next one.
To go on to any next definition would have called a real MPICH, or a library of stubs for serial runs.

## Still open

- MPICH's Fortran bindings call the C names, and Regrow's do not. MPI allows both, but a layer with only C wrappers does not see a Fortran program's calls. Every binding would have to convert its arguments to C's, which has not been tried.
- A layer that finds MPI by `RTLD_NEXT`, or that defines the `PMPI_` names too, is still bypassed. It comes after Regrow's library, and so would not find it. One that `dlopen` loads is bypassed too.

## Cost

Two loads and a branch in each call, which was not measured. A layer that is linked after MPICH now takes effect too. A profiler that used to be bypassed now runs, and is replayed like the rest of the program.

## Test

`linking::`, of which two are expected to fail.
