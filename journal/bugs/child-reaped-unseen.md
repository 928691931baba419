# One command that was not waited for spoilt every later checkpoint

## How it showed

An independent review of commit 7481b8d found it.
After one `execute_command_line(..., wait=.false.)` that had ended long ago, the rank's next failure halted the job, and the job could not be stopped
or archived.

## Cause

libgfortran reaps in a handler for `SIGCHLD`. When that interrupts Regrow its wait cannot be recorded, so the child stayed in the rank's list, and the
processes that relay its output stayed alive. Every capture refused those. Ignoring `SIGCHLD` did the same.

## Fix

Before each capture the rank asks the kernel about its children, and buries those that have gone: it syncs their work, prints their output and ends
their relays.

## Cost

One system call for each child at each capture. What such a child has printed appears at the next checkpoint. A failure between the child's start and
that checkpoint still halted the job, which [was narrowed later](command-not-waited-for.md).

## Test

`loose_ends::a_child_that_a_handler_has_reaped_is_in_the_way_of_no_later_restore`.

An independent review tried a program that ignores `SIGCHLD`, with a kill, a stop and a resume.
