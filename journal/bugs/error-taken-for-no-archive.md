# A resume took what it could not see for absent

## How it showed

An independent review of commit 7481b8d found it.
One `stat` of the newest index failed with ESTALE. `regrow resume` went back to the archive before without a word, and the confirmed one was lost.
Without `job.json`, `resume --check` gave 1 beside a good archive, so the batch script ran the job again over its own output.

## Cause

The listing of archives dropped every error, and was checked only if it came out empty. Any directory without a description counted as one in which no job had started.

## Fix

`JobDir::archives` fails on any error but absence, and on an archive of a leg that is missing. An error in reading the archive before the chosen one refuses too,
since the resume would delete that. An archive that the machines had confirmed, and that is gone, is named, and is never taken for no archive at all.
`--check` gives 1 without a description only if the directory is absent, or has no more than an interrupted `regrow init` leaves.

## Cost

A resume refuses for as long as one of the two kept archives gives errors, until the user repairs or deletes it.

## Test

`archives::an_archive_that_cannot_be_looked_at_is_not_passed_over` in `tests/e2e`, and `crates/cli/tests/command/resume.rs`.
An independent review read the fix and ran these tests again, but tried no new case.
