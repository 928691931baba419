# A restarted rank had another process group

## How it showed

An independent review found that one failure halted a job that sent what `getpgrp` had returned, and that psutil took a restarted rank's own process for another one. A file that was named after the group would have changed its name in the middle of the job,
and a signal to the old group could have reached a stranger.

## Cause

Only the process id and the parent's were kept. `getpgrp`, `getpgid` and `getsid` went to the kernel, and `/proc/self/stat` showed the new process.

## Fix

The rank keeps the ids of its first group and session, as it keeps its own (`interpose/src/identity.rs`). They are translated where it gives them to `kill` or `setpgid`. A `read` of the whole of `/proc/self/stat` shows those three ids and the first time of start.
Other files in `/proc` show the new process, and a child is told the real ids.

An independent tester then found that a restarted rank was told the real group of its child, which was not its own. So a program that compares the two before `killpg` killed itself, and a wait for any child in its group found none.
The group and the session of another process are now translated too, and so is the group that is given to a wait or to `setpriority`. That tester also read `/proc/self/stat` to its end after the id had grown by a digit, and found nothing wrong.

## Cost

The receipt of the rank's id has three more fields.

## Test

`clocks::the_process_group_is_replayed` and `clocks::a_restarted_rank_keeps_its_group_its_session_and_its_start`, and `unrecorded::a_restarted_rank_finds_its_children_in_its_own_group`.
