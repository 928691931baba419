# A scratch unit from before `MPI_Init` halted the job

## How it showed

Found by an independent test of programs. Behind a wrapper, one killed rank halted the job, even after a checkpoint.

## Cause

A file that had no name when recording began was taken for one that another process had deleted.

## Fix

It becomes a scratch file if it is open for reading and writing, and no other process has it.

## Test

`starts::a_scratch_unit_that_was_opened_before_mpi_init_survives_a_failure` in `tests/e2e`.
