# A script or a child took an outage for a missing file

## How it showed

An independent tester of failed mounts saw it once, and a second repeated it. A rank's machine was lost, and the spare had a dead FUSE mount over a directory of inputs.
After the program, the restored script asked `[ -e server/input ]`, took the wrong branch, and the job exited with 0. So did a command that the rank gave to `system`.
An outage of 15 s was enough for both. With a healthy mount they found the file.

## Cause

Only a rank's own looks [waited out such errors](bug-dead-mount.md). A shell takes any error of a look to mean that there is no file.

## Fix

The same rule holds for scripts and children (`look_for_others` in `crates/outside/src/outage.rs`). A `stat`, `access`, `readlink`, `chdir`, listing, or `open` for reading
is tried again for up to five minutes, with the checks that come before it. Then the job halts, and the report names the path.
`df` is still given the error, since it looks at every mount and says which have failed. So is a look under `/proc` or `/dev`, and one by a process that is no longer waited for.

## Cost

A mount that has been dead all along now halts the job after five minutes if a script or a child looks at it, as a shell does if it is in `PATH`. That was so already for a rank.
There is no warning meanwhile, and the rank is not [moved to another machine](bug-one-bad-mount.md). Healthy looks make no further call.

A read of a file that is already open, and a call that changes something, still give a script or a child the error. So does any call of a program that cannot be watched.

## Test

`faults::outages::a_scripts_look_at_a_file_waits_out_an_outage` and `so_does_a_childs_look`. In each, the first eight calls of four kinds fail. `so_does_its_read_of_an_open_file` is expected to fail, and no fix for it has been tried yet.

An independent tester made thirteen kinds of look during an outage of 4 s, from a script, its last lines and a child, and all found the file. A command that is run by its path still fails at once.
