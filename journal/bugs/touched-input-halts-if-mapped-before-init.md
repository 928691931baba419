# A touched input halted a rank that had mapped it before `MPI_Init`

## How it showed

Found by an independent test of programs. Behind a wrapper, one killed rank halted the job.

## Cause

Such a file was known only by its size and time.

## Fix

One of up to 64 MiB is known by its contents, like any other input.

## Test

`starts::a_file_that_was_mapped_before_mpi_init_may_be_touched` in `tests/e2e`.
