# Two bounds on the list of a machine's own files were not safe

## How it showed

An independent review of the bound on a child's receipt found them.

- A rank wrote 65,536 temporary files and then a result to its machine's own disk, and deleted the former. The machine was lost, and the job exited with 0 without the result.
- A command deleted 3,000 files that its rank had written there. The machine was lost, and the job halted for those files.

## Cause

`OwnDisk::remember` dropped a path without a trace once it had 65,536. The receipt of a child's end listed 32 KiB of paths, and the rest counted as written for good.

## Fix

One entry, which nothing deletes, stands for all the files that there is no room for. Further receipts carry the rest of a child's list.

## Cost

A rank that has once had over 65,536 files on its machine's own disk does not survive the loss of that machine.

## Test

`a_file_that_is_written_among_very_many_still_counts_when_those_have_been_deleted` in `crates/interpose` and `limits::thousands_of_files_that_a_command_has_deleted_do_not_halt_the_job`.
