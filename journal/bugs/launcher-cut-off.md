# A launcher that was cut off ended a healthy job

## How it showed

An independent review of commit 7481b8d found it.
Only `regrow run` could not reach the daemons' ports, for `--wait-for-machines`. It ended them all, and advised trying `regrow attach`.

## Cause

The launcher ended its daemons, and deleted their store, however it had concluded that the job was over.

## Fix

After a guess from silence alone it leaves the daemons and the store, as if it had been killed. Daemons with no quorum halt by themselves. Those on its own machine that are stopped are still ended, and so is each `ssh`.

An independent review found that it still left a farewell which said "halted", as `regrow attach` does. Whenever the live job then had no quorum, as in an election, `regrow status` believed that, and `regrow resume` began a new leg in its place, or
told a batch script to start afresh. After eight such seconds another console gave up, and a launcher ended the daemons. That farewell is now marked as a guess from silence, and counts only for those whom no daemon answers.

Under Slurm that was not enough. The launcher's exit ended the batch script, and with it the allocation and the healthy job. So rank 0's machine now changes `sign-of-life` also while it has no console,
and a console that runs in an allocation guesses at no end while that file changes.
Nor does it while it can read neither the job's key nor its description, since a machine that is cut off usually loses its file server too, and could then see no sign.

## Cost

Daemons that are paused on other machines stay until they wake. A default store is then left behind. A batch script still ends its allocation if a firewall rejects all its calls, before the first sign has come or while the job directory is out of reach.
If the daemons and the file server all fall silent, it keeps the allocation until the server is back or the time is up.

## Test

`faults::network::a_launcher_that_is_cut_off_leaves_the_job_running`. An independent review added `ssh::a_launcher_that_is_cut_off_leaves_the_daemons_though_it_ends_their_logins`.
`faults::network::under_slurm_it_stays_for_as_long_as_the_job_shows_signs_of_life` is for an allocation. Under a real Slurm the launcher was cut off for four times the wait, and once until the end.
The farewell has `console::a_console_that_was_cut_off_does_not_make_a_job_that_is_electing_a_leader_pass_for_ended` in `crates/cli/tests/command`, and a test in `console/verdict.rs`.
Another review ran the audit's scenarios in which machines are lost before a resume, or an old run is out of reach or wakes.
A third found that the console's guess could hide a daemon's own farewell with the same roster, and with it the reason for the halt, by the order in which the directory listed them. The daemon's now comes first
(`a_daemons_lone_farewell_outranks_the_guess_of_a_console_that_knew_no_more` in `crates/job/tests/directory.rs`). One with an older roster still gives way, since the job had gone on without that daemon.
An independent tester added `faults::network::under_slurm_a_console_that_is_cut_off_stays_while_it_cannot_see_the_job_directory` and its fix, which have not been tried under a real Slurm, and only read the order of farewells.
A second put a dead FUSE mount over the launcher's job directory under a real Slurm, with the network whole. The job ran to its end, and the launcher then said that it could not read the output, and exited with 1.
`faults::network::and_if_a_firewall_rejects_all_its_calls` is expected to fail.
