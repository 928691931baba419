# A copy of a job wrote into the original

## How it showed

An independent test of the operator's tools found it. A stopped job was moved away with its working directory, and a copy was put in its place. All that the copy's ranks opened by a relative path went to the original, with exit code 0.

## Cause

The list of what a rank has open began at descriptor 0, which left the working directory out. So the rank searched for that by its old id, and found the original.

## Fix

The list has the working directory. A stopped job's files also count as copies if a directory that it had has been replaced and none of its open files is missing, since the job directory may lie elsewhere and not have been copied.

## Test

`tests/cases/check build operator/copy-writes-into-the-original`. `copied_jobs::files_that_were_copied_without_the_job_directory_are_taken_for_the_jobs`. `operator/confirmed-stop-does-not-resume` takes seeded random programs through stops, power cuts, reboots and backups.
