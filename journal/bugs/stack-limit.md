# A restore lost an unlimited stack

## How it showed

An independent review of commit 7481b8d found it.
A rank had `ulimit -s unlimited` from a wrapper script or from the first leg, and the daemon that restored it had 8 MiB. Its stack then ended at 128 MiB, and the job
exited with 139. New mappings also got other addresses than the first time, so replay could diverge.

## Cause

The kernel chooses where mappings begin at `exec`, from the limit on the stack and from the personality. `regrow __restore` was started with the daemon's, and the rank's
limit came back only afterwards.

## Fix

A process notes both when it starts, and its image holds them (`snapshot/src/layout.rs`). A restorer that was started with others sets them, and starts itself again.
If the hard limit does not allow that, the restore is refused with a message that says so, and another machine is tried.
The processes of a script are brought back with the largest stack that any of them was started with. With the rank's, one that needed more crashed each time.

## Cost

Such a restore makes one more `exec`, which was not measured. The image's format has changed. A job can no longer be resumed under a hard limit that is below a stack of over 64 MiB that it was started with.

## Test

`the_stack_has_the_room_that_it_was_started_with_and_not_the_restorer_s` in `crates/snapshot/tests/snapshot.rs`, and `scripts::a_restored_script_has_room_for_a_larger_stack_than_the_program_s`.
An independent review used 200 MiB of a split stack after three kills and a resume, under `ulimit -v` and `-f`.
