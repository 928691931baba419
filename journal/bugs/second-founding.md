# Wiped voters started the job a second time

## How it showed

An independent review of commit 7481b8d found it by reading the project's own notes.
Three of the five first voters of a job of nine machines came back with unused copies of the job directory, while they could reach no other machine.
After `--wait-for-machines` they started the job again. After a power cut they did so at once, with all the others.

## Cause

Only an empty file in `JOB/started` told a daemon's first life from a later one, and only the voters needed one.

## Fix

- A start needs over half of all founders in their first life (`control/src/founding.rs`). A job of 512 machines is thus safe until 257 have been wiped.
- No daemon is in its first life if the job directory has a history with the start, or if the daemon has restarted by itself.
- A start needs every founder in its first life, unless the leader finds the marks of most founders in its own job directory (`node/src/lookout.rs`). Those marks outlive their machines.
  With a majority alone, three of five that came back with unused copies knew exactly what they would at a first start to which two never came.
- A job that `regrow run` or `regrow resume` launches says so in `job.json`. Only a daemon that has the launcher's flag, `--launched`, is then in its first life. The launcher starts each once, and the flag is on no disk, so no state of the job directory can found such a job again.

**What is left cannot be fixed within the job directory,** but [a mark beside the program's files](second-start-after-init.md) narrows it. It concerns a job of `regrow init` or `regrow resume --no-start`, whose daemons start it by themselves. If every founder comes back with an unused copy, and hears nobody else, each disk and each message is as it was at the first start. So it is if most come back to a shared directory that has been put back to before the start.
Any rule that starts the job the first time therefore starts it again. A token does not help: one that comes with the directory or the daemons' command lines comes again, and one that somebody must give once makes that somebody a launcher, which is `regrow run`.

## Cost

Availability: a job of which half the machines or more never come no longer starts on the rest, even if they are one rack. It halts after about twice `--wait-for-machines`.
With copies of the job directory it halts so if any one founder never comes, or dies before the voters have heard it. Nothing has run by then. A daemon that is started by hand, in place of one that the launcher could not start, joins but does not count towards the start. `job.json` has a new field. Until the start, each daemon lists `started` twice a second, until it has most marks.

## Test

`wiped_voters_that_are_cut_off_do_not_found_a_second_job` and the next in `crates/control/tests/network/founding.rs`, and `a_name_has_no_first_life_once_the_job_is_under_way_though_its_mark_is_gone`
in `crates/job/tests/directory.rs`. With copies, `a_wiped_majority_of_the_founders_founds_no_second_job` and the next, and `faults::returning::most_machines_do_not_start_the_job_again_from_unused_copies_of_its_directory`.
With a launcher, `all_machines_of_a_job_that_had_a_launcher_do_not_start_it_again_from_unused_copies`. Without one, `nor_does_every_one_of_them` is expected to fail.
An independent review read the first two rules, and ran the simulator with the real control plane on 4,500 new seeds.

An independent tester killed a founder during the start of five daemons. With a shared directory, or once the voters had heard it, the job ran. Otherwise it halted, even if that daemon was started again at once.
That is the cost above, and is now a known issue (`with_copies_the_start_survives_a_founder_that_is_killed_before_it_is_heard`). A second mark, made when a daemon first hears of the start, could mend it for a daemon that comes back. That was not tried.
`nor_do_most_whose_shared_directory_has_been_put_back` is the test that `a_wiped_majority_of_the_founders_founds_no_second_job` was before it was given copies, and is still expected to fail.

An independent tester read the rule for launchers, and resumed a job of the build before it, and found nothing.
