# An old job ended into a new job's directory

## How it showed

An independent review of commit 7481b8d found it.
`regrow run` was killed, so its job went on. The user moved the job directory away, and ran again under the same name. When the old job
ended, the new one printed its last lines and exited with its 0 in place of its own 3.

## Cause

Daemons and consoles find the job directory by its path, and nothing that they wrote there named their job.

## Fix

Farewells and views name their job, and left output and the journal have it in their checksums and tags. Readers ignore
what is another job's. A daemon looks every 2 s whether another job has been made at its path, and then leaves, as it does for a later leg.
It does not come back as a spare of that job. The old job writes no history there, and prunes no archives or undo records.

A script or a child could still leave an undo record there, and so could a rank that had made one in that cut before, or that had been resumed. Whoever keeps records now opens the job directory each time, checks that it is its job's,
and reaches the records only through that descriptor (`Keeper::checking`). That happens in the keeper's own thread, whose calls do not come back into Regrow.

## Cost

The old job ends, where it used to run on. Each daemon reads one short file every 2 s, off its event loop. A rank or a child reads the key, and looks at the directory's owner, before it
opens a file of its claims for writing, and any process before it uses the undo records. If they are not its job's, it waits as in an outage. On a file server that is one more round trip for each lock and each claim of a child, and two for each change that may need a record, which was not measured.

## Test

`what_a_job_that_was_moved_away_writes_is_nothing_to_the_next` in `crates/job/tests/directory.rs`, and `endings::a_job_leaves_when_another_takes_its_directory`.
`archives::ranks_write_no_claims_into_another_jobs_directory` is for the claims. An independent review found that undo records were still written there, where they would have stood for the other job's own (`ranks_write_no_undo_records_into_another_jobs_directory`).
`scripts_leave_no_undo_records_in_another_jobs_directory` is for scripts, and `records_go_to_the_directory_that_was_checked_whatever_takes_its_name` in `crates/undo` for a swap just after the check.
An independent review moved and removed the directory under a running console, and the job still ended with all its output.
An independent tester had a command append to, cut, rename and delete files after an archive with a limit of 4 to 64 descriptors, and no record was refused.
