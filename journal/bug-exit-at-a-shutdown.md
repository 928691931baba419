# An exit from a handler of SIGTERM was taken for the program's own

## How it showed

A reboot or a time limit sends SIGTERM to a daemon and its ranks. If the program exited from its handler, that code was kept though the rank
was recovered. If it aborted, the whole job ended. With a code of 0, `regrow resume` then refused the unfinished job as finished.

## Cause

The daemon looked at its own signal only between ticks, and reported the exit first. Consensus kept a rank's first code for good, and
`resume` looked at nothing but the code.

## Fix

- A daemon that has been signalled takes no more notice of its ranks, unless the job has ended already.
- It holds an exit or an abort for a second (`node/src/exits.rs`), in case its own signal comes later. A 0 after `MPI_Finalize` is held for 0.1 s.
- The code of a rank that left without `MPI_Finalize` is forgotten if the rank is restarted.
- A job in which a rank aborted or left without `MPI_Finalize` can be resumed from its archive, even if its code was 0. That code stays, as under MPICH.

A signal that reaches only the ranks, or the daemon over a second later, cannot be told from the program's own decision to leave.

## Cost

Every job ends 0.1 s later, and one that fails or aborts 1 s later. A machine that is lost in that time has its exited ranks restarted.
A program that always ends with `MPI_Abort(0)`, or without `MPI_Finalize`,
keeps its undo records, and if it is resumed it repeats the work since its last archive.

## Test

`endings::what_a_handler_exits_with_at_a_shutdown_is_not_the_jobs_code`, `endings::an_abort_waits_for_the_daemons_own_signal_and_its_job_can_be_resumed`,
and `an_exit_without_finalize_does_not_outlive_its_machine` in `crates/control/tests/rules`.
