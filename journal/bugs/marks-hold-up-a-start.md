# A rank with no checkpoint was not restarted while its daemon could not reach the job directory

## How it showed

One of the project's own tests found it.
`faults::hangs::a_job_survives_a_loss_before_its_first_checkpoint_while_no_daemon_can_reach_its_directory` waited for ever.

## Cause

Before it started such a rank, the daemon looked in `JOB/claims/begun` for the marks of earlier incarnations. They show whether the job directory is a copy, which only some scripts need to know.

## Fix

For a successor a thread of its own does that, and the start does not wait. Until the answer comes, the board says that the directory may be a copy.
A script that would halt for that reason waits for the answer first (`is_blind` in `interpose/src/script/history.rs`).

A second restart could overtake the first one's thread, miss its mark, and halt. So a daemon remembers the marks that it still owes, and a later incarnation's thread makes those first. It also waits out an outage.

## Cost

One more word on the board. A successor whose machine is lost before its mark could be made leaves none, so the next one acts as it would with a copy of the job directory.
Nothing in that directory can tell the two apart, and the machine that knew is gone.

## Test

That test, and `faults::hangs::a_script_that_runs_again_waits_for_the_job_directory_and_does_not_halt`.
An independent review saw the second fail without the wait in `is_blind`, and killed a successor while its mark was held up. The job finished in six runs of six.
That review had held up the second mark too. `faults::hangs::nor_does_it_halt_if_it_overtakes_the_mark_of_an_earlier_restart` holds up only the first, and the test after it is expected to fail.
