# A trap for SIGUSR1 finished an unfinished job

## How it showed

An independent review found it by reading.
Batch systems send `SIGUSR1` or `SIGUSR2` before a time limit. With `trap 'kill $!' USR1; ./model & wait; wait; echo done`, the program died and the job exited with 0, as under MPICH.

## Cause

A rank that [its own script ends](script-ends-its-rank.md) has not failed, and the job gets the script's code. Only `SIGTERM` and its like were known to come from outside.

## Fix

A script's handlers of other signals, apart from `CHLD` and those of a fault, are wrapped too, and note on the board a signal from outside the job. If that script exits and its program has not called `MPI_Finalize`, the job halts in place of exiting with 0.
Any other code stays, since batch scripts act on it. So does the 0 of a program that was asked to end, and did so in order.

## Cost

One more word on the board. A program that never calls `MPI_Finalize` halts at its end if its script has handled such a signal. The time was not measured.

## Test

`loose_ends::a_job_does_not_succeed_if_a_trap_for_a_batch_systems_notice_has_killed_the_program`.

The first fix listed five signals. An independent tester still got 0 from traps for `TSTP` and `CONT`, which Slurm sends when it suspends or preempts a job, and for `RTMIN`, in a script that also traps `TERM` or `USR1`. Without such a second trap the rank was restarted, and finished. The test now has `TSTP`, `CONT` and `PWR`.
A trap that only exits, one that does no harm, a signal to `timeout`, and protection off all gave the right result.

A second independent tester still got 0 from a trap for `ABRT`, which scripts often list beside `TERM`. It is now wrapped in a script, though not in a rank, and the test has it.
A real Slurm's `scontrol suspend` halted a job whose trap killed the program, and did no harm to one without a trap. `WINCH`, a failure after a harmless trap, and `VTALRM` with a trap for `EXIT` all held.
A harmless trap for `CONT` around a program that never calls `MPI_Finalize` now halts the job after a pause.

A third independent tester tried traps for `ABRT`. A program that called `abort` under one ended the job with 134, as without the trap, also with a handler of its own from before or after `MPI_Init`. So did one that signalled its whole group, and `MPI_Abort` kept its code.
A signal from outside halted the job if the trap sent the program `TERM`. The job finished if the trap was harmless or sent `KILL`, or if the signal went to the program or to both.
If the program's own handler printed a line for that signal before it died, the job halted, since replay did not print that.
