# A script ran its last lines while its rank was being restarted

## How it showed

An independent review of commit 7481b8d found it.
When a machine sent `SIGTERM` to every process, a wrapper ran its `trap ... EXIT`. When an inner shell was killed, the outer one ran its last lines.
The rank was restarted, and the restored script ran the same lines again. The job exited with 0.

## Cause

A script was stopped only when it learnt from a wait that the rank itself had been killed.

## Fix

The rank notes on the board when it exits or calls `exec`. Until then, a captured thread of the script that is about to change a file, print, start a
process or exit ends the incarnation instead. So does a wait which finds that an ancestor of the rank has been killed.

A process with a trap of its own for `USR1`, `USR2` or `ALRM` may be meant to act beside the program. It waits a second, and goes on if the rank is
still there. A `SIGTERM` that is sent to such a script alone still runs its traps, so it leaves a mark in the job directory until it waits for the rank
again. A successor that finds the mark halts.

## Cost

A trap for any other signal, such as `TERM`, no longer runs while the program does: the rank is restarted instead ([`TERM` has since been added](script-ends-its-rank.md)). The board has one more word.
A failure while a script is in a trap for one of the three signals halts the job.

## Test

In `loose_ends`: `a_script_that_is_terminated_does_not_run_its_exit_trap_before_the_program_has_ended` and
`a_script_does_not_go_on_when_an_inner_one_is_killed`. `a_trap_that_asks_the_program_to_end_still_runs` guards the exception.

An independent review signalled bash, dash, `timeout`, Python, subshells and pipelines. A script with traps for both `USR1` and `EXIT` ran the latter twice, which led
to the mark, `a_script_that_may_act_beside_its_rank_does_not_run_its_exit_trap_twice` and `a_rank_is_restored_once_its_script_has_come_back_from_a_trap`.
