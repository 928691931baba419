# Files on a lost machine's own disk went missing

## How it showed

The documents already admitted it, and an independent review of commit 7481b8d reproduced it.
A rank staged its output on its machine's own disk, and collected it later with a command. After the machine was lost, what it had held was missing.
There was a warning, and the job exited with 0.

## Cause

Only an `open` of the very path by the rank itself halted the job.

## Fix

A successor on another computer halts the job if the rank had written a file to the lost one's own disk, and had not deleted it. Python's caches do
not count. Files that are out of reach at a resume get a warning, and halt the job only if it [looks for one](inventory-of-own-disks.md), since a halt at the resume would leave no way to go on.

A file that a command has deleted, or moved to a shared file system, does not count either. A child lists the paths that it deletes there in `deleted-RANK` among the
claims, and after each child the rank records those of its files that are listed and have gone. It keeps them if a child has ever made a name on that computer's own disk, since they may live on under another.

## Cost

A job that keeps any file on a machine's own disk no longer survives the loss of that machine. It was already warned of this at the first such file.
The receipts of a child's end list those files. A child makes one more small write for each file that it deletes from its machine's own disk, which was not measured.

## Test

`limits::so_does_one_that_was_left_on_it`.

An independent review found that `system("rm FILE")` left a halt behind for the rest of the job: `limits::one_that_a_command_has_deleted_does_not`, and
`limits::so_does_one_that_a_command_has_given_another_name_there`.

A second review found that any file that had gone counted as deleted after the next child, though another rank or a script had only renamed it. The job then
lost it and exited with 0: `limits::so_does_one_that_another_rank_had_renamed_before_a_command`.
So it did with a file that the rank had linked to a second name before it removed the first, or had opened with `O_TMPFILE`. A rank's new link now counts as a file that it has written:
`limits::so_does_one_that_got_its_name_by_a_link`.

A third review found that the list had no bound, so a command that deleted thousands of files crashed its rank: `limits::a_command_may_delete_thousands_of_the_ranks_files`.

## Files that children write

Only the rank's own files were counted, so what a command had written, or what the rank had renamed for another, was lost with exit code 0. The list, now `changed-RANK`, also has each
name that a child makes and each file that it writes there. After the child the rank counts those that exist, in as many receipts as that takes, and it counts the new name of whatever it renames.
So a deletion is now believed unless a child that cannot be watched has run on that computer. It costs a child one more small write for each such file, which was not measured, and a job whose commands leave
files on a machine's own disk no longer survives the loss of that machine.

The tests are `limits::a_file_that_a_command_has_written_to_the_lost_machines_own_disk_halts_the_job`, `limits::one_that_a_later_command_has_moved_and_deleted_does_not` and
`limits::a_file_that_the_rank_has_renamed_on_that_disk_halts_the_job_though_another_wrote_it`.

## Programs that cannot be watched

Before a program that cannot be watched starts, each of its arguments that could name a new file on that disk is listed too, at the cost of a look-up for each: `limits::so_does_one_that_an_unwatched_program_was_told_to_make`.

What it wrote to its working directory, or to a file or a directory that was there already, was still lost with exit code 0. So those places are listed with the time, if they are on that disk: its working directory, each argument that exists, and each file
that it inherits for writing below descriptor 10. After the child the rank counts every file of the user's in them that has changed since (`changed_within`). It searches four levels and 10,000 names in each, and passes over the job directory, other mounts, and the names that a daemon gives to files in its store.
That costs a look at each name, which was not measured. What another process changes there meanwhile counts too, and may halt the job needlessly if the machine is lost.
The tests are `limits::a_file_that_an_unwatched_program_has_left_on_that_disk_halts_the_job`, `so_does_one_below_its_directory_or_one_that_it_was_given` and `one_that_it_has_only_read_does_not`.

An independent tester found that the search at first passed over every name that begins with `regrow-`, so that a user's file of such a name was lost with exit code 0, and that it counted the checkpoints in a store which the user had chosen, so that the job halted
(`so_does_one_whose_name_begins_like_regrows_own`, `a_checkpoint_in_a_store_that_lies_there_does_not`). Arguments in `/dev`, `/proc` and `/sys`, a deleted working directory, a temporary file and `ldconfig` did no harm. With `/tmp` as an argument, other processes' files halted the job.

**Still open:** what such a program writes elsewhere on that disk is not counted (`a_file_that_an_unwatched_program_has_left_anywhere_else_on_that_disk_halts_the_job`), and what it deletes still is. Short of searching the whole disk, nothing tells its `rm` from its `gzip`, or shows what it has made.
Such a search would take minutes after each command, and count the temporary files of every other rank. The kernel reports changes to a whole file system only to root.
To halt after every such program would stop jobs that never use that disk.

A second independent tester compared the names that the search passes over with all that a daemon writes to its store, and found none missing.
