# A hangup to a wrapper finished an unfinished job

## How it showed

An independent review shut machines down with signals to the script, the rank and the daemon, in every order and up to 3 s apart. With `trap 'kill -TERM $program' TERM HUP INT`, a `SIGHUP` or `SIGINT` that came to the script first
ended the job early with 0, or made its replay diverge. And a program with a handler of `SIGHUP` halted the job if the system's signals reached it 3 s before the daemon.

## Cause

A script's handlers of those two were not wrapped, so the trap ran at once, and what it passed on was the job's own `SIGTERM`. In a rank they left a mark after two seconds, whoever had sent them.

## Fix

In a script they [count as `SIGTERM`](late-shutdown.md). In a rank, one from the system is a failure of the rank, which the program never sees.

## Cost

A script takes them two seconds late. If a user has sent one to a wrapper that handles it, a job that would end with 0 halts, and the report speaks of `SIGTERM`.
That at first included bash with no trap, which handles `SIGINT` while it waits, and then drops it. That [has been mended](dropped-interrupt.md). A trap does not show whether it
will drop the signal or skip the script's last lines, and a needless halt is better than an unfinished job that ends with 0.

## Test

`endings::a_hangup_or_an_interrupt_that_a_wrapper_has_passed_on_as_sigterm_does_not_finish_the_job`, the test after it, and `unrecorded::the_systems_hangup_is_a_failure_of_the_rank_however_late_the_daemon_gets_its_own`.
An independent review ran wrappers with traps, `nohup`, `timeout -s INT` and Ctrl-C on a terminal, and they ended as they did before the fix.
It added `an_interrupt_that_a_wrapper_has_dropped_halts_nothing`.
A second review found that a trap for `SIGQUIT` still ended an unfinished job with 0, so that counts too (`loose_ends::a_sigquit_that_a_script_passes_on_is_a_failure_of_the_rank_that_dies_of_it`).
A third sent `SIGQUIT` to bash and dash, with and without traps, and no unfinished job ended with 0.
