# A second MPI program in a script hung the job

## How it showed

An independent tester ran `./model; ./model` with no fault. The job hung, or a rank panicked, in place of the documented halt.

## Cause

Only a program that had no link looked for an earlier one. A script that has never been restored still has the link, so its second program joined as the same rank.

## Fix

`MPI_Init` halts the job if the board names another process as the rank. With protection off there is no board, and the daemon halts the job when a second process says that it has joined.

An independent tester showed that this at first halted a job whose script ran `regrow run --protection off`, since the inner ranks found the outer job's board. So a rank with protection off does not look at a board.
`a_script_may_run_a_job_of_its_own_with_protection_off` is the test of that.

## Cost

A job of one rank that ran two programs could finish before, and now halts, as docs/halts.md says.

## Test

`wrappers::a_second_mpi_program_halts_a_job_that_has_had_no_failure` failed without the fix.
