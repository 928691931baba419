# A helper that had ended spoilt every later recovery

## How it showed

An independent test of wrappers ran `exec >log 2>&1; (sleep 3; echo prefetched) & ./model`, and killed the rank many checkpoints after the helper had ended. The job halted for that helper, and a resume left a doubt.

## Cause

No checkpoint can hold a process that shares its place in a file with the program. The script's image then expects a child that would not come back. The images are renewed as companions are collected, and that was skipped once nothing ran beside the rank.

## Fix

They are collected once more while the images still count as a hindrance. That finds no companion, and takes the image that the script has left since it reaped the helper.

That is safe because it is the same state as after a captured helper's end: the new image has the helper's status, its files have been synced, and the capture follows the shared offset.

## Test

`companions::a_helper_that_could_not_be_captured_hinders_no_recovery_once_it_has_ended`.
