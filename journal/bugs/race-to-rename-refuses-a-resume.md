# A race to rename a new file refused a resume

## How it showed

In an independent review, rank 0 made task files, and all ranks claimed them by `rename` and then deleted them. After a power cut 10 s past the archive, `regrow resume` refused in 2 runs of 2, and at 7481b8d too:
"the job changed a file that had been moved from todo.5 while it was open". Races to delete a file, or to rename files onto one name, did no harm.

## Cause

This was read in the code. A file is known to be new only by its name (`keep_original`). If the winner renames it just as the loser looks, the loser records it as an old file whose path is not known.
Once it has been deleted, a roll-back finds neither a name nor a place for it.

## Fix

Whoever is about to rename or link a new file first leaves a mark that says so (`keeping/meeting.rs`). A process that finds a file under none of its names looks for that mark before it takes the file for an old one.
Reading the path again would not do, since a kernel does not learn of a rename on another machine.

## Cost

One symbolic link, which is not synced, for each new file that is renamed or linked after an archive. There are 65,536 at most for each archive, chosen by the inode number. If a later file has displaced a mark by the time that it is needed, the resume is refused as before.

## Test

`a_new_file_that_had_lost_its_name_and_is_gone_leaves_no_doubt`, in `crates/undo`, makes the same record without a race, by a hard link. `undoing::a_job_is_resumed_after_its_ranks_have_raced_to_rename_new_files` has the race.

An independent tester had four ranks race to rename old and new files, and append to them, through eight crashes, and found nothing.
