# A resume of a renamed job directory did not fence the old leg

An independent tester paused every process of a job, renamed its directory, and resumed it under the new name. The old leg woke and ran to its end
beside the new one. Both exited with 0, and a log had 344 lines in place of 200.

## Cause

A daemon grants leases for as long as it sees no later leg in the job directory, and a path that leads nowhere, or to an empty directory, shows none.
The store, which was inside the job directory, had made that path again, so the ranks could also keep their records there. Writes that need no new record never look.

## Fix

A look counts only if the path leads to the job's directory after it. That is one with this leg's key, or the job's description, or the very directory of its leg that
the daemon first saw. Otherwise the ranks stand still at their next change to a file, and go on when the directory is back. A daemon whose ranks have waited so for five minutes leaves.
A store inside the job directory may still make the old path again, which now does no harm to the job.

## What a second tester found

The first version also looked before, and read the key three times within the time of a lease. With 0.45 s for each open, ranks then never got one. A look now opens two things again, as it did before the fix.
That tester also got wrong files, as before the fix, in two further ways. The directory's contents were moved, so that it was still the same directory. Or the job was put back from a backup, and its next leg got the old one's number.
A daemon now goes by its leg's directory, or by `legs` in the first leg, and leaves if its leg has another key in another such directory.
A third tester showed that `legs` was not enough if the backup was put back in place (`a_paused_job_changes_no_file_after_a_backup_has_been_put_back_in_place`), and that a resume did not wait for the old leg's leases if the backup said that the job was stopped.
Every resume now waits for them, which costs 2.5 s after a stop. An old leg that is running while its files are put back can still change them within those two seconds, so pause it or end it first.
The tests are `a_paused_job_changes_no_file_after_all_that_was_in_its_directory_has_been_moved`, `a_paused_job_changes_no_file_after_it_has_been_put_back_from_a_backup`, and `a_look_for_a_later_leg_reads_the_key_only_once` in `crates/job/tests/directory.rs`.

## Still open

An independent review found that a paused leg is still not fenced if only the files are moved, and the directories stay, as with `rsync --remove-source-files`. `nor_after_only_the_files_of_its_directory_have_been_moved` is expected to fail.
A daemon cannot tell that from the loss of its key and its description, which a job survives. No fix has been tried. By reading, a copy of the paused leg that is put at the old path after the resume has the same effect.

## Cost

Once a job has begun an archive, every change to a file waits while its directory is away from its path. Before, only those that needed a new record did.
An independent tester found that a rank which changes no file waits too if it starts a command, since that needs a lease. The console is told neither of the wait nor why the daemons leave,
and those that leave do not return as spares. That is still open: `a_job_that_stands_still_for_its_directory_says_so_on_the_console`.

## Tests

`a_job_that_was_only_paused_changes_no_file_after_its_directory_was_renamed_and_resumed` and
`a_job_goes_on_when_its_directory_is_back_and_needs_neither_key_nor_description_there`.
