# What a child wrote to a second shared file system was not synced

## How it showed

Under `strace`, a rank whose command had written to another file system than that of its working directory recorded the command's end with no `syncfs` of that one. Replay does not run the
command again, so a machine that was lost in the next seconds could take the data with it, with exit code 0.

## Cause

The rank did not know where its children and its script had written.

## Fix

Before each change they mark the file system's device number on the board. The rank looks the marks up in its table of mounts, and syncs each one that is not its machine's own (`sync_for_others`).
A program that cannot be watched marks nothing, so for that it remains [an assumption](../docs/limits.md#what-regrow-has-to-assume).

## Cost

Two to four more system calls for each change by a child or a script. After each child the rank reads the table of mounts, and syncs every file system that has been marked since it last started. This was not measured.

## Test

`the_file_system_in_which_a_child_makes_a_file_is_synced_wherever_the_rank_works` in `crates/outside`. By hand, `strace -f -e syncfs` shows the call on a `ramfs`, which counts as shared, and showed none before.
No machine was really lost with data in its cache.
An independent review added `so_is_that_in_which_an_unwatched_program_makes_one`, which is expected to fail. To sync every mount for such a program was not tried, since one that hangs would stop the rank.
