# Ranks that loaded the real MPICH ran as jobs of one rank

## How it showed

An independent tester of the libraries found it. A script set `LD_PRELOAD` and started a program with MPICH on its own search path. Each of four ranks computed the whole problem, and the job exited with 0.
So it did for a program that was linked statically, or that opened MPICH by its path.

## Cause

A real MPICH that finds no launcher takes its process for the only one.

## Fix

Ranks are given `PMI_PORT=regrow-cannot-run-a-rank-that-loads-another-MPI`. MPICH prints that, and its `MPI_Init` fails. Such a program cannot be run, since its calls never reach Regrow.

## Cost

A child that uses a real MPICH on its own fails too, unless it is started with `mpiexec` or without that variable. Only MPICH 4.0 was tried.

## Test

`linking::ranks_that_load_the_real_mpich_do_not_run_as_jobs_of_one`.
