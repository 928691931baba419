# A moved run wrote into another, through a link or a parent

Moves [are no longer followed](../paths.md#directories), and the tests that this names have been replaced.

## How it showed

Found by an independent test of the operator's tools. A model was given `$PWD`, which went through a symbolic link. After a move, all its output went to the run that had taken the old path. So did output beside the working directory, if their parent was moved. `--on-event` no longer ran.

## Cause

A path followed a move only if its text began with the directory's old, canonical path. And only directories that a rank had open were known to have moved.

## Fix

In a job that has been moved, an absolute path is resolved one link or `..` at a time, and each spelling is tried. That costs such a job one `readlink` for each part. Each archive notes the ids of the directories above those that ranks have open, so that a resume finds the highest that has moved. Equal names alone would have been a guess.

[More ways round it](moves-that-were-not-followed.md) were found later.

## Test

`between_legs::moves::a_move_is_followed_by_the_first_call_and_through_links_and_beside_the_working_directory`, and the test after it.
