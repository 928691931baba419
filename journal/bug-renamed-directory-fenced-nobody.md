# A resume of a renamed job directory did not fence the old leg

An independent tester paused every process of a job, renamed its directory, and resumed it under the new name. The old leg woke and ran to its end
beside the new one. Both exited with 0, and a log had 344 lines in place of 200.

## Cause

A daemon grants leases for as long as it sees no later leg in the job directory, and a path that leads nowhere, or to an empty directory, shows none.
The store, which was inside the job directory, had made that path again, so the ranks could also keep their records there. Writes that need no new record never look.

## Fix

A look counts only if the path leads to the job's directory before and after it. That is one with this leg's key, or the job's description, or the very directory that
the daemon opened. Otherwise the ranks stand still at their next change to a file, and go on when the directory is back. A daemon whose ranks have waited so for five minutes leaves.
A store inside the job directory may still make the old path again, which now does no harm to the job.

## Cost

Once a job has begun an archive, every change to a file waits while its directory is away from its path. Before, only those that needed a new record did.
Each look reads the key twice more.

## Tests

`a_job_that_was_only_paused_changes_no_file_after_its_directory_was_renamed_and_resumed` and
`a_job_goes_on_when_its_directory_is_back_and_needs_neither_key_nor_description_there`.
