# A script that was watched by its process id was taken to have ended

## How it showed

The documents already admitted it, and an independent review of commit 7481b8d reproduced it.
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

Only the kernel answers a static watcher, and no process can be given a chosen id without privilege. So the daemon leaves the outermost script, which is its own child, a zombie for as long as that id is noted (`keep_id` in `node/src/process.rs`).
The kernel then lets any `kill -0` succeed, and gives the id to no stranger. Programs that are watched take such a zombie for gone, so their other questions halt the job as before.
An independent tester found that `ps` then halted the job, since it asks after every process that `/proc` lists. So such a zombie is left out of that listing for a rank, its children and its script.
The tester ran `ps`, `pgrep`, `top` and a search by Python after repeated kills, and `pgrep` and `top` after the loss of a machine.

This does not cover a static watcher that looks in `/proc` or at a listing of processes, or that asks about a script inside another, or whose script's daemon has been lost while its own has not. Nor does it cover a watcher that has moved to another computer.
Halting whenever a static program runs beside a restored script would halt for any static tool. To keep inner scripts too, the daemon would have to adopt orphans, which was not tried.
Believing the ids of every computer would make a script wait for a stranger whenever its own helper had the same number.

## Cost

One file for each process of a script. If the kernel gives a lost script's id to another process, whoever watches that one waits for the script too.
Each zombie has a thread of the daemon's, which looks at the job directory twice a second. A listing of `/proc` reads the state of each process.

## Test

`scripts::a_script_that_is_watched_by_its_id_is_not_taken_to_have_ended_when_its_rank_has_been_restarted`,
`a_rank_that_watches_a_script_by_its_id_waits_for_its_end` and `a_restored_rank_does_not_signal_whoever_has_its_scripts_id`.
For static watchers: `so_does_a_program_that_cannot_be_watched` and `and_it_is_told_once_that_script_has_ended`. For listings: `a_look_at_every_process_does_not_halt_the_job_for_such_a_script`. `so_does_one_that_looks_at_the_scripts_process` is expected to fail.
