# What a rank had left running was killed

## How it showed

An independent review of commit 7481b8d found it, though a part of it was already known.
With no failure, `exec > >(tee log)` in a wrapper lost the end of the log and of stdout, and `system("gzip restart &")` was cut off when the rank
exited. `regrow stop` cut it off too, with only a warning after the resume. The job exited with 0. MPICH waits for them, wherever their output goes.

## Cause

`Process::reap` killed the process group however its leader had ended. A capture knew of a live descendant, and did not count that as a flaw.

## Fix

After an exit the daemon goes on reading the pipes, and reports the exit only when nothing holds them or the board (`node/src/leftovers.rs`). A
process is waited for until it has been idle for `--wait-for-machines`, or for 10 s if it has a session of its own, as a server has.
After an orderly exit nothing is killed, and a warning names what is left running. A live descendant is a flaw of a capture, so no archive is made
across it. A replay that reaches the exit with a descendant unaccounted for halts.

So a resume no longer refuses because such a process went on working after a cut: the archive of that cut was given up.

## Cost

A job that leaves an idle helper running ends `--wait-for-machines` later, or 12 s later for a server, and the helper outlives it. A
helper that is busy for ever keeps the job for six hours. While a process that a rank has started runs in the
background, there is no new archive and a stop is refused. A rank that leaves nothing costs three more system calls.

## Test

In `loose_ends`: `a_filter_that_outlives_the_script_gets_all_of_its_output_through`, `a_job_waits_for_what_a_rank_has_left_in_the_background`,
`a_helper_that_does_not_end_is_neither_waited_for_nor_killed` and `a_stop_does_not_cut_off_what_a_rank_has_left_in_the_background`.

An independent review compared `system`, `fork`, `nohup`, Python and scripts with MPICH. A process whose output was redirected was given only two
seconds, so the job exited with 0 before its file was whole. The second test now has that case.

## Idle helpers

To be idle proved nothing: a helper that waited for a queue was left behind, and the job exited with 0 before its file was whole. To wait without limit was tried next, and then a monitor that loops for ever kept the job's machines for ever.
An independent review found that MPICH does that too with a monitor that a shell has started, which inherits its descriptors, but not with one that Python has. So the wait ends after `--wait-for-machines` of idleness, or
after six hours, and the job then exits with 1 in place of 0 and says why. It does not halt, since other ranks may still be writing their results. The code stays 0 for `sleep`, `tail`, a `cat` that writes no file, and a process
with a session of its own. **The cost is that a job which leaves a monitor running exits with 1,** even where MPICH gives 0. With protection off, a
child now inherits the daemon's pipes at descriptors 1005 and 1006, which shows a redirected one. The tests are `a_job_does_not_succeed_while_an_idle_helper_has_yet_to_finish_its_file`,
`a_job_does_not_succeed_while_cat_has_yet_to_finish_its_file`, `the_wait_for_a_process_that_is_never_idle_has_an_end`, `an_idle_process_with_no_work_of_its_own_is_not_waited_for_or_killed` and `a_job_waits_for_a_redirected_helper_with_protection_off`.

**Still open:** a stop is still refused beside a helper that never ends. Its test runs the same
loop as the one whose file must not be cut off, so no rule can tell them apart. An archive without the helper would lose its work at a resume, with exit code 0. One that a resume
refuses would take the place of an older one that is sound. Only to capture and restore the helper would mend this, which was not tried.

A later review found that a wrapper with `exec > >(tee log)` exited with 1 if it had killed a watchdog, whose `sleep` then kept `tee` open. An idle `tee` now counts only if a `cat` or a server feeds it, since any other source counts by itself.
The test is `a_filter_that_a_sleep_keeps_open_does_not_spoil_the_exit_code`.

An independent review found that this gave 0 with a cut-off file if `tee` was held up at one of its outputs, or was fed by a descriptor other than 1 or by a process that is not known as the rank's.
Now `tee` is passed over only if the kernel shows it waiting to read a pipe, and nothing on the machine holds that pipe but `sleep`, `tail` and other such `tee`s. Where `/proc/PID/wchan` does not say so, as before Linux 5.6, the code is 1.
The test is `a_filter_that_is_held_up_or_has_more_to_come_spoils_the_exit_code`.

A further review got code 1 for a `tee` that was held up at a FIFO or a full pipe, or fed by a shell, a `cat` or a server, but **code 0 with an empty or missing file in four cases**, in which MPICH waits and the file is whole, and which 7481b8d also got wrong:
`(echo x; exec sleep 25) | tail -n 1 | tee log &`; `exec > >(exec tail -n 1 > log); sleep 25 &`; a `tee` under `setsid` that is held up at a FIFO; and a `tee` that is stopped when the rank exits, which probably dies of the `SIGHUP` to an orphaned process group.
The last section has their fix.

The repair for `tee` asked every process for its session through a function that assumes it is not zero, as a kernel thread's is.
`the_wait_for_a_process_that_is_never_idle_has_an_end` then panicked in CI. The session is now read from `/proc`. Nobody else has reviewed that change.

## One rule for what is idle

The guesses at which filters have nothing left to write are gone. Anything may have work, except `sleep`, a `tail` that follows a file, Regrow's own relay, and a server, which has a session of its own *and listens on a socket*.
If the wait runs out beside anything else, each orphaned `sleep` and `tail -f` is killed, since it may be all that keeps a filter's input open. The filter then writes what it has and ends, and the code is 0. If anything that may have work stays, the code is 1.
A `sleep` whose parent lives is left alone, since its end would set a watchdog off.

A process whose descriptors the kernel hides, such as one whose program may not be read, was waited for but not found, and so counted as having no work. Now every process in the rank's group counts, as long as the wait lasts
(`a_process_whose_descriptors_cannot_be_seen_may_have_work` in `crates/node`). One that has a session of its own as well, as `ssh-agent` has, is still taken for a server, and is given `--wait-for-machines`.

The paused `tee` did die of the kernel's `SIGHUP`. The first process now sends `SIGCONT` to its group as it exits (`wake_group`), so that the kernel finds nobody paused.

**The cost** is that a monitor under `setsid` which is never ended now keeps the job for `--wait-for-machines` and gives 1, as any other does. So does a shell in a `tmux` that the job has started, or a `cat` that waits for a FIFO.
Each watched process makes one more system call as it exits.

The tests are `a_tail_that_has_yet_to_write_is_given_the_end_of_its_input`, `a_helper_with_a_session_of_its_own_is_waited_for_like_any_other`, `a_job_does_not_succeed_while_a_helper_with_its_own_session_has_yet_to_finish_its_file`, `a_helper_that_is_paused_as_the_rank_exits_finishes_its_file`
and `a_watchdog_is_left_asleep`. `a_helper_that_does_not_end_is_neither_waited_for_nor_killed` ran the very loop that must be waited for, so it now starts a server that listens.

**Still open:**

- A server that has work left after 10 s of idleness (`a_job_does_not_succeed_while_a_server_has_yet_to_finish_its_file`). That test and the one of a server that must not be waited for run the same program, so no rule can pass both.
  A file that is open for writing would not tell them apart: servers keep logs and locks open, and this one has closed its file.
- A paused helper under a script that has a process in the background as it turns into a static wrapper, as the next section says.

## A paused helper that nobody watches

With protection off, or under a static wrapper, nothing of Regrow's runs as the first process exits, and the kernel sends its `SIGHUP` before the daemon hears of that. It sends none if the process's parent is in another session.
So such a process is now started in a session of its own, as MPICH starts every rank, and the daemon sends `SIGCONT` to its group once it has exited. A watched first process takes a session just before it turns into one that is not (`leave_session`).

**The cost** is that such a rank ignores `SIGTSTP` unless it has a handler, and that a kernel with `sched_autogroup_enabled` shares out the cores by rank. That was not measured. It is why ranks that are watched stay in their daemon's session.
So a script that has a process in the background at that `exec` still has the bug: the kernel gives no session to a process while others are in its group. What is left to try is a session for every rank, or a daemon that adopts orphans.

An independent tester read this change, and ran a script that turns into a static wrapper with and without it. That showed no difference.

The tests are `a_paused_helper_finishes_its_file_with_protection_off` and `a_paused_helper_finishes_its_file_under_a_static_wrapper`. `so_does_one_whose_script_had_started_another_before_that_wrapper` is expected to fail.

## A helper that has closed every descriptor

An independent tester got code 0 and no file from a helper that Python's `subprocess` had started, with protection off or from a Python that could not be watched. Nothing then keeps it from closing the descriptors that show it. MPICH does not wait for it either.
With protection off the daemon now also waits for every living process in the rank's group (`has_group`), at the cost of a thread and a listing of `/proc` at each rank's exit. The test is `a_helper_that_has_closed_all_descriptors_is_waited_for_with_protection_off`.

**Still open** with protection on (`so_is_one_that_a_program_which_cannot_be_watched_has_started`). Regrow's own processes may then be in that group, such as the one that feeds a late stdin, and nothing yet tells them from a user's. No fix has been tried.

That tester also tried helpers under `timeout`, with an empty environment and with a session of their own, and `tail -f` with a long interval, which all held. An orphaned `sleep` that is killed does set off whatever waits for its end, by a pipe or by `tail --pid`.

A second independent tester saw that `tail --pid` is set off in that way, sooner than the `sleep` would have done by itself. With protection off, a `sleep` that Python had started was left with code 0,
and a `vmstat` now ends the job with 1, as any idle worker does. A helper under `timeout` has left the group, and is still not waited for.

## A helper that outlives the job directory

An independent tester removed the directory of a finished job that had left a server running. The server then killed itself at its next change to a file, with no message, since it could not write its claim.
A process that is no longer waited for now goes on if the place for its claims is missing. `a_lingering_helper_is_not_killed_for_a_change_once_the_job_directory_has_gone` failed without that.

Another independent tester had a server write, lock, rename and run commands after the job directory had gone, which worked, but it stood still if a new job had taken that directory's name.
The check of the directory reported an outage, which is waited out for five minutes. To a process that is no longer waited for, it now reports that the directory has gone. That costs nothing.
`a_lingering_helper_does_not_stand_still_once_another_job_has_taken_the_directorys_name` failed without that, and also checks that nothing is made in the new job's directory.
