# A process that had been given a failed rank's id was killed

## How it showed

An independent review gave the id of a killed rank to a stranger, in a process namespace of its own. `kill $!` in the restored script killed the stranger.
So did a helper with a session of its own, which had outlived its incarnation and was then sent the `SIGTERM` of a shutdown.

## Cause

A restored script's variables hold ids from before the failure, perhaps from another machine. A helper ends its incarnation by killing the first process,
whose id stayed on the board unless the rank had ended in order.

## Fix

A script that is restored puts the former ids of the rank and its ancestors on the board. For `kill`, `pidfd_open`, `getpgid` and `getsid` such an id counts as free,
unless a process of the script has it now (`is_strangers` in `interpose/src/script/ids.rs`).
Nor is a signal sent to a stranger's child, which `pgrep -P $$` would find.
The board also says when the first process started, and one that started at another time is not killed (`kill_first_process` in `shm/src/board.rs`).

Another rank's script, which had read the id from a file, still killed the stranger. So the daemon puts the ids of each rank that it stops, and of its first process, on the boards of all its ranks.
Such an id counts as free unless the process that has it now has a board. Only the 16 innermost processes of a script count, and the 16 latest ids of a machine.

**Still open:** a program that cannot be watched makes its calls straight to the kernel. To keep the id from being given out again would need a zombie for each, which only the parent of a process can keep, and the parent of a wrapped rank dies with it.
The daemon would have to adopt orphans, and that would not help a script that has moved to another computer. It was not built.

## Cost

136 more bytes on the board, one read in `/proc` as a rank starts, and up to 32 reads of the board for each signal. It was not measured.

## Test

`scripts::a_restored_script_does_not_kill_whoever_has_its_programs_id`, `the_script_of_another_rank_does_not_kill_whoever_has_a_programs_old_id` and `a_helper_that_has_outlived_its_incarnation_kills_no_stranger`.
An independent review got a stranger's child killed, and added `a_restored_script_does_not_kill_the_children_of_whoever_has_its_programs_id`.
`nor_does_a_program_that_cannot_be_watched_kill_a_stranger` is expected to fail.
