# A script that was watched by its process id was taken to have ended

## How it showed

One rank's script waited with `kill -0` for another's to write a file. That rank had been restarted, so the first script went on too early, and the
job exited with 0 and an empty result.

## Cause

From a failure until the program ends a script has no process, and then it has another id.

## Fix

The rank notes the ids of its captured script in the job directory, by computer. They are removed when the living script goes on, or when the restored
process has ended. Until then `kill -0` by a rank, a script or a child succeeds. Any other signal, `pidfd_open`, `getpgid`, `getsid` or a path in `/proc`
halts the job if it finds such an id gone.

Ranks were left out at first. A restored rank's signal to its first parent also went to whoever had that id. It now halts the job if that parent was a
script, and otherwise goes to the present one.

This does not cover a watcher that is static, that reads a whole listing of processes, or that has moved to another computer. Only the kernel answers the
first two, and no process can be given a chosen id without privilege. Halting whenever such a program runs beside a restored script would halt for any static tool.
A zombie in the script's place would answer a static `kill -0`, but not after the loss of its machine, and the daemon would have to adopt orphans and keep them until a rank elsewhere had ended. That was considered and not built.
Believing the ids of every computer would make a script wait for a stranger whenever its own helper had the same number.

## Cost

One file for each process of a script. If the kernel gives a lost script's id to another process, whoever watches that one waits for the script too.

## Test

`scripts::a_script_that_is_watched_by_its_id_is_not_taken_to_have_ended_when_its_rank_has_been_restarted`,
`a_rank_that_watches_a_script_by_its_id_waits_for_its_end` and `a_restored_rank_does_not_signal_whoever_has_its_scripts_id`.
`so_does_a_program_that_cannot_be_watched` is expected to fail.
