# A shared library that wraps MPI's calls was bypassed

## How it showed

An independent tester of the libraries found it. A layer that divides `MPI_COMM_WORLD` was never called if it was in a shared library. With no failure, the program gave another answer than under MPICH, and exited with 0.

## Cause

Regrow's library is preloaded, so its `MPI_` names came before those of every other shared library.

## Fix

At the program's first call, `mpi/src/abi/layers.rs` lists the libraries that define MPI's names, use a `PMPI_` name or `dlsym`, and are no MPI themselves. Each name goes on to the first such definition.
To go on to any next definition would have called a real MPICH, or a library of stubs for serial runs.

## The other kinds of layer

The first fix left four kinds bypassed. MPI allows some of that, but a program must give the answer that it gives under MPICH.

- **Wrappers in C, and a program in Fortran.** MPICH's bindings call the C names, and Regrow's did not. Now a binding converts its arguments and calls the wrapper, if there is one.
  As in MPICH, the calls that get and set attributes do not, and `mpi_f08` uses the `PMPI_` name for a call with no buffer.
- **A layer that finds MPI by `dlsym`.** It comes after Regrow's library, so `RTLD_NEXT` found nothing, and a handle would have led back to the wrapper. The library now defines `dlsym`, and gives a layer the next layer's wrapper or the call's own body.
  Every other question jumps on to the C library.
- **A layer that defines the `PMPI_` names too** was taken for an MPI. An MPI is now told by `MPI_F_STATUS_IGNORE` or `mpi_conversion_fn_null_`.
- **A layer that `dlopen` loads.** Wrappers are now read from each library's own symbols. They count if the loader would have come to them before MPICH, so one that is linked after MPICH has no effect.

An independent tester of the first fix found that a layer which names one `PMPI_` call, and finds others by `RTLD_NEXT`, crashed the job. The definition of `dlsym` has cured that.
That tester also found that a layer's `MPI_Pcontrol` was given only the level, and read stray values for the rest. Up to five more integers or pointers are now passed on, but no floating-point numbers.

## Still open

A program that is not linked with MPI may load several users of it, each with its own order of search. Regrow keeps one order, that of the first. So a layer that comes with a later one is bypassed, and one that comes with the first wraps them all.
The right answer needs the library that makes each call, and the return address does not show that after a tail call. Rewriting each library's table of addresses would do, and was not tried.

## Cost

Two loads and a branch in each call, and twice that in Fortran. With a layer each call looks its name up in a map. Neither was measured. The library's code has grown from 7.3 to 8.8 MB.
A profiler that used to be bypassed now runs, and is replayed like the rest of the program.

## Test

`linking::`, of which two are expected to fail. `a_layer_in_c_wraps_the_calls_of_fortran` and `a_layer_that_looks_mpi_up_for_itself_wraps_the_calls` had been expected to fail.
A layer that counts every C call was run around the three Fortran test programs, on one rank. The counts were MPICH's, but for its own calls to `MPI_File_c2f` and `MPI_File_f2c`.

An independent tester found no change from the definition of `dlsym` with jemalloc, tcmalloc, libfaketime, fakeroot, Java, Python, chains of `RTLD_NEXT`, local libraries, `dlerror` or another library that defines `dlsym`.
Layers that wrap both languages gave MPICH's answers, and a Fortran program under two layers survived the loss of a rank and of a machine, before and after a checkpoint.
With or without this change, a program that is built with the shared runtime of AddressSanitizer or with ThreadSanitizer does not start, and nor does Valgrind. No fix was tried. `a_program_with_the_address_sanitizer_runs` is expected to fail.
