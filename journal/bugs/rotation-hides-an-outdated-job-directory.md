# A model's own rename hid an outdated job directory

## How it showed

Found by an independent test of the operator's tools. A job's copy ran on, and renamed its restart file. The original was then resumed over the same files, and ended with 0 and 70 lines twice.

## Cause

To spare a true backup a refusal, all evidence from closed files was dropped if any file had a new time of change and an old time of modification. A restore gives that, but so does a rename.

## Fix

That guess is gone, and the refusal names all the files. The cost is that a backup which is restored in place is refused again if the user has edited an older file beside it. A stamp at the end of each leg would tell most edits from the job's changes, but the launcher would write it after `regrow stop` has returned, in a race with a backup.

## Test

`between_legs::an_old_job_directory_is_refused_though_the_files_that_have_gone_on_were_not_open`. Its demand about an edit is now an expected failure.
