# Regrow deleted files that were not the job's

## How it showed

An independent review of commit 7481b8d found it.
With `--store runs`, a job that ended with 0 deleted the user's own `runs/m1/code`. A job of `--machines` was moved aside, a new one got its
name, and resuming the old one deleted every checkpoint of the new one.

## Cause

A daemon deleted `code` in its store, whoever had made it. A resume, and a launcher as it ended, deleted the absolute path of the store that was in `job.json`.

## Fix

The daemon's directory is called `regrow-kept-code`. A store within the job directory is found relative to its leg whenever the job is opened, and
`JobDir::remove_own_store` deletes it only while that leg's key is still beside it.

## Cost

None. The format of `job.json` is the same.

## Test

`builds::a_daemon_leaves_the_users_files_in_its_store_alone` and `archives::a_job_that_was_moved_aside_is_resumed_without_harm_to_the_job_that_has_its_name`
in `tests/e2e`, and `a_job_that_has_been_moved_deletes_its_own_store_and_not_that_of_the_job_with_its_old_name` in `crates/job/tests/directory.rs`.
An independent review read the fix and ran these tests again, but tried no new case.
