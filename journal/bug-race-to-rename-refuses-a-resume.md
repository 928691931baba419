# A race to rename a new file refuses a resume

## How it showed

In an independent review, rank 0 made task files, and all ranks claimed them by `rename` and then deleted them. After a power cut 10 s past the archive, `regrow resume` refused in 2 runs of 2, and at 7481b8d too:
"the job changed a file that had been moved from todo.5 while it was open". Races to delete a file, or to rename files onto one name, did no harm.

## Cause

This was read in the code. A file is known to be new only by its name (`keep_original`). If the winner renames it just as the loser looks, the loser records it as an old file whose path is not known.
Once it has been deleted, a roll-back finds neither a name nor a place for it.

## Fix

There is none yet, and none has been tried.

## Cost

None.

## Test

`a_new_file_that_had_lost_its_name_and_is_gone_leaves_no_doubt`, in `crates/undo`, is expected to fail. It makes the same record without a race, by a hard link. A fix must also be tried with the race.
