# A script lost its last lines, or ran a stale program

## How it showed

An independent review of commit 7481b8d found it.
If a second thread was in `system` or a file call as a restored program exited, the rest of its script never ran, and the job exited with 0. With no
failure, `_exit(0)` inside a script was taken for a kill and the job halted, and `ln -sf second tool; ./tool` ran the program that the link had led to
before.

## Cause

The exit gave up on its session after a millisecond. The daemon heard of an exit only from an `atexit` handler. The resolver asked for the age of a
link's target, and kept the pin of the link's own path.

## Fix

When a script is to go on, the exit keeps other threads from further turns and waits up to five seconds for its own. Without one, a rank whose script
has to be restored halts the job, and any other script leaves a mark before its first change, which halts a successor. The daemon also believes the
board's word that the rank has left. For a script that has changed files, a pinned path that now leads to another file is looked at anew.

## Cost

Within a script, an exit beside a thread that stays in a command takes five seconds longer. A script that has changed files follows a link that
somebody else has changed, as it does a file that somebody has rebuilt.

## Test

In `scripts`: `a_script_goes_on_after_a_program_that_exits_without_its_exit_handlers`,
`a_thread_that_is_busy_at_the_exit_does_not_lose_the_rest_of_a_restored_script` and `a_script_runs_the_program_that_a_link_leads_to_now`.

An independent review had a restored program start children after `MPI_Finalize`, one of which could not be run.
