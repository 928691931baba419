# A script could not end its rank

## How it showed

An independent review of commit 7481b8d found it.
When `timeout 1h ./model` fired, the rank was restarted and ran on. A trap for `TERM` that asked the program to end never ran.

## Cause

Every death by a signal counted as a failure. A captured script that acted was taken to be dying in a shutdown, unless it had a trap for one of three other signals.

## Fix

A script notes on the board a signal that it aims at its living rank, at a process above that, or at its group. A death by that signal is an exit, and the
script goes on. A shell that dies of a signal itself, and kills the program from its trap for `EXIT`, notes nothing. Nor does a script
that has had a `SIGTERM` from outside the job: with `trap 'kill $!' TERM`, a slow shutdown at first ended an unfinished job with 0.

`TERM` is a fourth signal whose trap may act. Its handler already waits for a shutdown to reach the daemon, and it leaves the same mark as the others.

## Cost

A script that has a trap for `TERM` and dies of a signal that was sent to it alone now runs its traps, and the job halts if the rank dies with it. Its rank
used to be restarted. A restored rank has no `timeout` around it.

## Test

`scripts::a_time_limit_around_the_program_ends_the_job` and `loose_ends::a_trap_for_sigterm_that_asks_the_program_to_end_runs`.
An independent review sent `SIGTERM` to three kinds of wrapper, their ranks and their daemons in several orders, up to 5 s apart, which gave
`loose_ends::a_sigterm_that_a_script_passes_on_is_a_failure_of_the_rank_that_dies_of_it`. `a_time_limit_around_the_program_outlives_a_failure` and `a_job_survives_a_slow_shutdown_whose_trap_has_acted` are expected to fail.
A second review sent `SIGHUP` and `SIGINT` to such wrappers, which ended an unfinished job with 0 until [they counted as `SIGTERM`](hangup-to-a-wrapper.md).
It also found that the test of a slow shutdown failed in 2 of 14 runs on busy cores. A trap that has acted, kills the program and exits before it has seen that die ends the job with its own code, and not with the halt.
The job is lost either way, so the test's trap now stays until it has seen the death.
Someone else read that change. The test still demands that the job survives, so it is as strict, and the README names both ways in which the job is lost.
