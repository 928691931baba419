# A SIGTERM that reached the daemon late let an unfinished job end with 0

## How it showed

Who found it was not recorded. It is what [an earlier fix](exit-at-a-shutdown.md) had left open.
A program that ends its work early on SIGTERM exited with 0, and counted as finished, if its daemon got the signal over 2 s later, or never. One that took the signal
by `sigwait` or `signalfd` had 0.1 s. Apart from that, `sigaction` reported `SA_SIGINFO` after a handler with `SA_RESETHAND` had run.

## Cause

[The first fix](exit-at-a-shutdown.md) rested on a margin of time alone, and saw only handlers. The stray flag was that of Regrow's wrapper.

## Fix

The margin stays, since it lets the job survive, but the answer no longer depends on it. A handler, `sigwait` and its kin, a `read` of a `signalfd`, and `sigpending`
all come to one rule (`interpose/src/signals.rs`), which asks who has sent the signal.

| The sender | What follows |
|---|---|
| The job: the same process group, or the process of the rank that last sent SIGTERM | The program gets it at once, and its code counts |
| The system: `init`, another user such as Slurm's root, or a process outside the namespace | After 2 s the rank is killed and restarted. The program never sees it |
| Any other, such as the user's `kill` | After 2 s the program gets it. If the job would then end with 0, it halts instead, and can be resumed |

Consensus learns of the last kind at once, since another rank may be the one that aborts. It forgets that if the rank is restarted before it has exited, and a successor
says it again if its checkpoint was taken after the signal. A script's signal counts too, unless it is to a helper beside a running rank.

An independent review found two ways to an unfinished job with 0. A wrapper's signal did not count while the rank ran, and what the wrapper passed on was the job's own. And `sigpending`, which names no sender,
took any SIGTERM for the job's once that had ever sent one. A pending signal is now taken and queued again, which shows its sender.

Nothing can tell a user's request to finish early from a shutdown by a script of the same user, so neither ends with 0.

## Cost

A job whose rank has had the user's SIGTERM ends with 70 where MPICH gives 0, even if the program paid no heed to it. Its output and files are whole. The next checkpoint is up to 10 s later.
A program that takes SIGTERM without a handler gets it 2 s late too. Consensus has one more proposal, and an exit one more field. With protection off nothing changes.

## Test

`endings::a_shutdown_that_reaches_the_daemon_after_a_handler_has_run_does_not_finish_the_job` and the five tests after it, `endings::a_forked_child_is_told_the_programs_own_handler` for the flag, and
`a_job_does_not_succeed_after_a_sigterm_unless_that_was_forgotten_with_its_machine` in `crates/control/tests/rules`.
An independent review signalled only a wrapper, and a program that uses `sigpending` and had sent a SIGTERM before. Both ended with 0, and those tests now cover them.
