# A moved run wrote into another, through a link or a parent

## How it showed

Found by an independent test of the operator's tools. A model was given `$PWD`, which went through a symbolic link. After a move, all its output went to the run that had taken the old path. So did output beside the working directory, if their parent was moved. `--on-event` no longer ran.

## Cause

A path followed a move only if its text began with the directory's old, canonical path. And only directories that a rank had open were known to have moved.

## Fix

In a job that has been moved, an absolute path is resolved one link or `..` at a time, and each spelling is tried. That costs such a job one `readlink` for each part. Each leg notes the ids of the directories above its working directories, so that a resume finds the highest that has moved. Equal names alone would have been a guess.

**Still open:** a relative path is not followed, since in replay the directory that it starts from may be a stand-in. GNU's `mkdir -p` walks down an absolute path by relative steps.

## Test

`between_legs::a_move_is_followed_by_the_first_call_and_through_links_and_beside_the_working_directory`, and the test after it.
