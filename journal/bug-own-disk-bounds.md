# Two bounds on the list of a machine's own files are not safe

Both are still open. An independent review of the bound on a child's receipt found them, and no fix was tried.

## How it showed

- A rank wrote 65,536 temporary files and then a result to its machine's own disk, and deleted the former. The machine was lost, and the job exited with 0 without the result.
- A command deleted 3,000 files that its rank had written there. The machine was lost, and the job halted for those files.

## Cause

`OwnDisk::remember` in `crates/outside/src/files/own_disk.rs` drops a path without a trace once it has 65,536. The receipt of a child's end lists 32 KiB of paths, and the rest count as written for good.

## Fix

None yet. A note that there were more files could halt the job in the first case, and further receipts could carry the rest of the list in the second.

## Cost

None.

## Test

`a_file_that_is_written_among_very_many_still_counts_when_those_have_been_deleted` in `crates/outside` and `limits::thousands_of_files_that_a_command_has_deleted_do_not_halt_the_job` are expected to fail.
