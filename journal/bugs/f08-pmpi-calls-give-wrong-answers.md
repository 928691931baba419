# `PMPI_` calls from `mpi_f08` gave zeroes

## How it showed

Found by an independent test of the bindings. `PMPI_Comm_rank` without `ierror` compiled, and gave 0. `type(MPI_Comm)` in the module `mpi`, and some keywords, did not compile.

## Cause

`mpi_f08` declared no `PMPI_` name, so the call went to the binding of `mpif.h`, which stored its code through a register that was never set.

## Fix

Both modules declare every call under both prefixes, and `mpi` has the derived types. Their names and keywords were compared with those of MPICH's modules, by `gfortran -fdump-fortran-original`.

## Test

The cases `mpi/f08-pmpi-calls-give-wrong-answers` and `mpi/modules-lack-standard-names`, and `fortran_arguments::a_layer_in_fortran_wraps_a_nonblocking_receive_and_passes_it_on`.
