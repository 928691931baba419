# An edit between legs to a carried file was undone

## How it showed

Found by an independent test of the fixes to files. A user edited a file on a node's own disk while the job was stopped. That machine was lost before the next checkpoint, and the rank read the old contents, with code 0.

## Cause

The rank compared its copy with the file only before it next used that.

## Fix

A resumed rank compares all its copies at once, and lists those that differ. The loss of such a file then halts the job.

**Still open:** an outsider's edit that the rank has had no chance to see is [lost with its machine](unseen-edit-goes-with-its-disk.md).

## Test

`carried_files::a_file_that_was_edited_between_two_legs_is_not_put_back_as_it_was`.
