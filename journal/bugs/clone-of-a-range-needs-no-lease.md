# A command's clone of a range needed no lease

## How it showed

Found by reading. `FICLONERANGE` was a change to the records for a resume, but not to the lease. So a command on a machine that had been replaced could still overwrite a file with it.
A test confirmed that: with its daemon paused and its lease over, a command made the call.

## Cause

Five lists said which calls change a file: for the lease, the records, a child's claims, a signal handler's fence, and the waits for a file server. Comparing them gave more:

| The call | Was no change to |
|---|---|
| a file system's own `ioctl`, such as XFS's for punching a hole | the lease, the records or the claims |
| `FICLONE` with other bits in the upper half of its request, which the kernel ignores | the same |
| a shared mapping that is made writable only later | the lease |
| `bind` of a socket to a path | the lease |
| any `ioctl` in a signal handler that has interrupted Regrow | its fence |
| `FICLONE` that a file server fails | the waits, so the command got that error |

Only the first kind of call was tried in a job. The others were read.

## Fix

`interpose/src/changes.rs` has one rule for paths and one for descriptors, and all five ask it. An `ioctl` is a change to the whole file unless it is known to be harmless, or its descriptor cannot write.

## Test

`leases::a_command_clones_no_range_of_a_file_without_a_lease`, and the tests of that module, which go through every system call that takes a path or a descriptor.
