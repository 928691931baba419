# An outsider's update with an old time was overwritten

## How it showed

It was a known issue, from reading. An outsider moved an older file into place while the lock's holder was down, and the job wrote over it.

## Cause

Only a file's time of modification was compared with the gap.

## Fix

Its time of change counts too, unless the job may have set that. **This is safe in more cases, and still open:** the job halts, or has a doubt after a resume. [It cannot be prevented](../lock-gaps.md#can-it-be-prevented).

## Test

`lock_gaps::a_script_does_not_overwrite_an_old_file_that_an_outsider_moved_in_during_a_recovery`
