# A program that was killed before MPI_Init behind a wrapper was not restarted

## How it showed

The documents admitted it, and an independent test showed it. One such kill halted the job. If it struck every rank, the job ended with 0 after no step.

## Cause

Until `MPI_Init` nobody knows which process is the rank, so the script was simply told of the death.

## Fix

No guess is needed while the script has changed nothing, since a fresh start is then harmless. A signal that the script sends counts as a change. So any child that dies of `SIGKILL` or `SIGTERM` before the first change restarts the rank.
After two such deaths the script is told, so that a helper under `ulimit -t` cannot end the job. So it is after a change, as under MPICH.

## Test

`tests/cases/suspected/kill-before-init-behind-a-wrapper-is-not-restarted`, and `wrappers::a_rank_starts_afresh_if_its_program_or_a_command_is_killed_before_mpi_init`. That has taken over five cases which compared a killed script with MPICH, and compares them with an undisturbed run.
