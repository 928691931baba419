# A wrapper's command under `ulimit -t` halted a job with no failure

## How it showed

An independent test of [the fresh start before MPI_Init](kill-before-init-behind-a-wrapper-is-not-restarted.md) found it. A wrapper printed the date, and ran an optional command under `ulimit -t 1`. The job halted because "its replay diverged".

## Cause

Any `SIGKILL` or `SIGTERM` of a child started the rank afresh, and the script then printed another date.

## Fix

The board keeps the least hard limit that the script has set. A killed child that has used half of that is left to the script. The margin is there because the kernel judges the limit by ticks.
A `raise` of either signal now counts as a change, as `kill` did.

## Test

`wrappers::a_command_that_dies_of_its_own_limit_or_signal_before_mpi_init_is_left_to_the_script`.
