# Wiped voters started the job a second time

## How it showed

Three of the five first voters of a job of nine machines came back with unused copies of the job directory, while they could reach no other machine.
After `--wait-for-machines` they started the job again. After a power cut they did so at once, with all the others.

## Cause

Only an empty file in `JOB/started` told a daemon's first life from a later one, and only the voters needed one.

## Fix

- A start needs over half of all founders in their first life (`control/src/founding.rs`). A job of 512 machines is thus safe until 257 have been wiped.
- No daemon is in its first life if the job directory has a history with the start, or if the daemon has restarted by itself.

**What is left cannot be fixed while a job starts without k-1 of its machines.** If three of five come back with nothing, and hear nobody else, they know exactly
what they would at a first start to which two never came. With a shared job directory that takes the loss of `started` and the history, but not of the key.

## Cost

Availability: a job of which half the machines or more never come no longer starts on the rest, even if they are one rack. It halts after about twice `--wait-for-machines`.

## Test

`wiped_voters_that_are_cut_off_do_not_found_a_second_job` and the next in `crates/control/tests/network/founding.rs`, and `and_none_once_the_job_is_under_way_though_its_mark_is_gone`
in `crates/job/tests/directory.rs`. `nor_do_most_of_all_founders` is expected to fail.
An independent review read it, and ran the simulator with the real control plane on 4,500 new seeds.
