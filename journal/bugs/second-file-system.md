# What a child wrote to a second shared file system was not synced

## How it showed

An independent review found it by reading.
Under `strace`, a rank whose command had written to another file system than that of its working directory recorded the command's end with no `syncfs` of that one. Replay does not run the
command again, so a machine that was lost in the next seconds could take the data with it, with exit code 0.

## Cause

The rank did not know where its children and its script had written.

## Fix

Before each change they mark the file system's device number on the board. The rank looks the marks up in its table of mounts, and syncs each one that is not its machine's own (`sync_for_others`).
Nothing shows where a program that cannot be watched writes. So it sets a flag, and in a job of several computers the rank then calls `sync`. That needs no mount to be opened, which would hang on a dead one.

## Cost

Two to four more system calls for each change by a child or a script. After each child the rank reads the table of mounts, and syncs every file system that has been marked since it last started. This was not measured.
After a program that cannot be watched it waits for all that the machine has yet to write to any disk, which may take seconds, and for a file server that is away while there is something to write to it.

## Test

`the_file_system_in_which_a_child_makes_a_file_is_synced_wherever_the_rank_works` in `crates/interpose`. By hand, `strace -f -e syncfs` shows the call on a `ramfs`, which counts as shared, and showed none before.
No machine was really lost with data in its cache.
`faults::outages::every_file_system_is_synced_after_an_unwatched_program` counts the calls to `sync`. It replaces a unit test which demanded that the program's file system be among those that are opened.
