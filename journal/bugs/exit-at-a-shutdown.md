# An exit from a handler of SIGTERM was taken for the program's own

## How it showed

An independent review of commit 7481b8d found it.
A reboot or a time limit sends SIGTERM to a daemon and its ranks. If the program exited from its handler, that code was kept though the rank
was recovered. If it aborted, the whole job ended. With a code of 0, `regrow resume` then refused the unfinished job as finished.

Holding the exit back was not enough, as an independent review found by signalling the daemon 0.3 s after the rank. A handler that set a flag ended the work of
all ranks early, and one that exited after `MPI_Finalize`, or a script's `trap 'exit 0' TERM`, cut the last output off. Each job counted as finished with 0.
A handler that printed or wrote a file made replay diverge, so the job halted.

## Cause

The daemon looked at its own signal only between ticks, and reported the exit first. Consensus kept a rank's first code for good, and
`resume` looked at nothing but the code.

## Fix

- In a rank or its script, a handler of SIGTERM waits for 2 s before it runs, unless the signal came from its own process group (`interpose/src/signals.rs`).
  A daemon that is signalled meanwhile kills it first. The rest is for a program that takes the signal in another way, as by `sigwait`.
- No capture is taken in the first 10 s of such a handler, and none holds a pending SIGTERM. An archive that did would end the job again at every resume.
- A daemon that has been signalled takes no more notice of its ranks, unless the job has ended already.
- It holds an exit or an abort for a second (`node/src/exits.rs`), in case its own signal comes later. A 0 after `MPI_Finalize` is held for 0.1 s.
- The code of a rank that left without `MPI_Finalize` is forgotten if the rank is restarted.
- A job in which a rank aborted or left without `MPI_Finalize` can be resumed from its archive, even if its code was 0. That code stays, as under MPICH.

A signal that reaches only the ranks, or the daemon over 2 s later, has [a rule of its own](late-shutdown.md).

## Cost

A handler of SIGTERM runs 2 s late, even in a script's helper if that has a process group of its own. A SIGTERM that a rank has sent itself is lost
if it is pending at a capture from which the rank is restored. Every job ends 0.1 s later, and one that fails or aborts 1 s later. A machine that is lost in that time has its exited ranks restarted.
A program that always ends with `MPI_Abort(0)`, or without `MPI_Finalize`,
keeps its undo records, and if it is resumed it repeats the work since its last archive.

## Test

`endings::what_a_handler_exits_with_at_a_shutdown_is_not_the_jobs_code`, `endings::an_abort_waits_for_the_daemons_own_signal_and_its_job_can_be_resumed`,
and `an_exit_without_finalize_does_not_outlive_its_machine` in `crates/control/tests/rules`. The first passes without the fix, so
`endings::what_a_handler_has_exited_with_is_forgotten_with_its_machine` stands beside it. For the wait,
`endings::a_handler_does_nothing_before_the_daemon_has_had_its_signal_too` and `endings::a_trap_that_would_skip_the_last_lines_does_nothing_before_the_daemon_has_had_its_signal`.
`endings::a_sigterm_that_is_pending_does_not_come_back_after_a_resume` covers the archive.
An independent review tried handlers that print, append to a file, set a flag, abort, or exit after `MPI_Finalize`, with the daemon's signal at once and 0.3 s later.
An independent review added `a_sigterm_that_the_program_has_sent_itself_is_still_pending_after_a_restore`, in `crates/snapshot`, which [now passes](pending-signals.md).
A second review compared what `sigaction` reports, traps, Python's handlers and `timeout` with MPICH. A forked child of a rank was given Regrow's wrapper as its old
handler, and crashed if it called that. It is now given the program's: `endings::a_forked_child_is_told_the_programs_own_handler`.
