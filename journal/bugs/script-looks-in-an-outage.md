# A script or a child took an outage for a missing file

## How it showed

An independent tester of failed mounts saw it once, and a second repeated it. A rank's machine was lost, and the spare had a dead FUSE mount over a directory of inputs.
After the program, the restored script asked `[ -e server/input ]`, took the wrong branch, and the job exited with 0. So did a command that the rank gave to `system`.
An outage of 15 s was enough for both. With a healthy mount they found the file.

## Cause

Only a rank's own looks [waited out such errors](dead-mount.md). A shell takes any error of a look to mean that there is no file.

## Fix

The same rule holds for scripts and children (`crates/interpose/src/outage/others.rs`). A `stat`, `access`, `readlink`, `chdir`, listing, or `open` for reading
is tried again for up to five minutes, with the checks that come before it. Then the job halts, and the report names the path.
`df` is still given the error, since it looks at every mount and says which have failed. So is a look under `/proc` or `/dev`, and one by a process that is no longer waited for.

## Cost

A mount that has been dead all along now halts the job after five minutes if a script or a child looks at it, as a shell does if it is in `PATH`. That was so already for a rank.
There is no warning meanwhile, and the rank is not [moved to another machine](one-bad-mount.md).

## Test

`faults::outages::a_scripts_look_at_a_file_waits_out_an_outage` and `a_childs_look_at_a_file_waits_out_an_outage`. In each, the first eight calls of four kinds fail.

An independent tester made thirteen kinds of look during an outage of 4 s, from a script, its last lines and a child, and all found the file. A command that was run by its path still failed at once.

## Reads, changes and `exec`

That fix left a script or a child with the error of any other call. A shell's `while read` took it for the end of the file, and the job exited with 0. Now every call on a file has one of four remedies.

| Call | After an error of an outage |
|---|---|
| A read, a seek, a lock, a mapping or an `exec` | It is tried again, as a look is |
| An `open` for writing without `O_EXCL`, or a change of mode, owner or time. With `O_SYNC`, which they are given on FUSE, also a write that is no append, and a sync | It is tried again, with its checks and under the lease |
| The `close` of a file that was only read, or has `O_SYNC` | It succeeds, since nothing was left to store |
| Any other change | The job halts, since it may have taken effect, or earlier writes may have been dropped |

Each change first asks about its file, or about the directory of its name, and waits while that fails. So the halt needs an outage that begins after that question, or one that a cache has hidden from it.

**Cost.** A script's or a child's call on a descriptor makes one to three further calls, and a change of a name asks the server once more. This was not measured.
An error such as `EIO` from a broken disk now halts the job too, at once or after five minutes, even if the command would have coped with it.

**Test.** `a_childs_read_of_an_open_file_waits_out_an_outage`, `a_commands_call_that_can_be_repeated_waits_out_an_outage` and the three tests after it failed without the fix.

## An outage during the checks

An independent tester failed one single request to the server while a script ran again. `echo a >>log` was appended twice, and the job exited with 0.
The checks before a call took a failed look for "no such file", and let the call through. For the same reason a write could go without the lease, above all when it was tried again as an outage ended.

Those looks now wait out an outage too (`look_before`): at a descriptor that is about to be used, at a name that is about to be opened for writing, made, removed or renamed, and at whether a program can be run.
It costs nothing while the server answers. `an_outage_during_the_checks_does_not_let_a_script_append_twice_or_remove_a_newer_file` and the test after it failed without the fix.

## A move to the server

The same tester found that `mv` from a local directory to the server had begun to halt the job in an outage of 2 s. Only the first name of a call was asked about beforehand.
Now the other name of a `rename` or a `link` is too, and so is the source of a copy. That costs one more question for each such call, which was not measured.
`a_command_waits_for_the_source_of_a_copy_and_for_a_second_name` failed without the fix.

## A program that was cut short

The same tester ran a program that had been cut off within its first KiB, on a healthy disk. The kernel gives `EIO` for that, so the script stood still for five minutes, and the job halted.
Now the caller gets the error if the file can be read, and ends before the name of its dynamic loader does. Only a failed `exec` pays for that look.
`a_program_that_has_been_cut_short_is_no_outage` failed without the fix.

## Still open

The calls of a program that cannot be watched do not come through Regrow, so it is given the error. `a_command_that_cannot_be_watched_waits_out_an_outage_too` is expected to fail.
Nor do those of a child's dynamic loader, or the use of a mapped page, which ends the command with `SIGBUS`. No test shows those two.

An `exec` on a mount that has been dead all along waits for five minutes and halts the job, as a look does. Python's `subprocess` used to pass over such a directory in `PATH`.
The error cannot be passed on, since in an outage that search would run another program of the same name. `a_command_that_is_sought_on_a_dead_mount_fails_at_once` is expected to fail.
