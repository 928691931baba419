# A failure long after a command that was not waited for halted the job

## How it showed

Who found it was not recorded. It is what [an earlier fix](child-reaped-unseen.md) had left open.
A model ran `execute_command_line(..., wait=.false.)`, and the command ended. Until the rank's next checkpoint, which may be minutes away, one failure halted the job. Ignoring `SIGCHLD` did the same.

## Cause

No receipt said that the child had ended, if libgfortran's handler had interrupted Regrow. If it had interrupted the program, its wait left a receipt where replay has no signal, and replay diverged.

## Fix

While such a child is on the rank's list, each send and each receive begins with a numbered look for children that have gone. A miss costs no receipt. A find is recorded, with all that a wait records, so replay buries the child at the same point.
Regrow does the work of libgfortran's handler, which only reaps, and records none of it. A program that has had a handler of its own halts as before, since replay would lack what that has stored.

**Still open.** A failure halts the job while the child runs, and from its end until the next send or receive begins. That is long only for a rank that stays in one call or computes meanwhile.
Replay could not tell a call that was given up for the child's sake from one that had ended, without looking further ahead than it can. That was not tried.

## Cost

One `waitid` for each such child at each send and receive, which was not measured. The rank syncs the child's work, and prints its output, then and not at the next checkpoint.

## Test

`loose_ends::a_rank_survives_failures_once_it_has_sent_or_received_after_commands_that_it_did_not_wait_for` failed without the fix, and the test after it guards the limit.
A model with 30 such commands gave the same files with no fault, with a stop and a resume, and in six runs with three kills each.
`a_rank_survives_a_failure_soon_after_a_command_that_it_did_not_wait_for` is still expected to fail.
An independent tester killed ranks at random that ignored `SIGCHLD` and started commands often. No command ran twice. One job of two halted, for a child whose end had not been recorded.
