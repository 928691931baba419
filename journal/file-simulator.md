# A simulator of files

## The problem

Only whole jobs tested how a rank's changes to files are recovered, and fixes there kept causing new bugs ([tests of the fixes](tests-of-the-fixes.md)).
A job takes seconds, a random kill seldom falls between a change and its record, and a stale NFS cache needs an [emulated computer](emulated-computer.md).

## How it works

`tests/file-sim` hands a seeded program's calls to `route`, as the C library's stubs do. It gives that code two things of its own: a `Recorder`, and a `Kernel`,
the trait by which a change is made under the lease. Every system call that the code then makes is trapped, and answered by a model in memory.

Each incarnation is a real process, a checkpoint is a sleeping copy of one, and one runs at a time. The clock is the model's, so a seed and a list of faults decide every step.

| Question | Chosen | Rejected |
|---|---|---|
| How do the looks reach the model? | By the kernel's Syscall User Dispatch. Nothing can pass it, and the product pays nothing | A trait for every call. About 780 lines in three crates call `rustix`, each would become an indirect call, and a lint would have to keep new ones out |
| Then why a trait for changes? | The real lease is a timer, a signal and a stretch of assembly, which together promise that no pause comes between the clock and the call. The trait is that promise | To trap those too would need signals in the model |
| Ranks as threads or as processes? | Processes, with the world in a shared heap | The code has statics, as anything does that a signal handler consults. A process also makes a checkpoint one `fork` |
| Real files under the caches? | No. Inode numbers and times would differ from run to run | |
| The generator of `tests/src/random_files`? | No. Its programs have hundreds of calls of many kinds, and the cost of a sweep is the square of the length | |
| One tracer for all ranks? | No. It would switch processes twice for each call | |

The model's NFS client believes a name, a length or a page for ever, unless it is made to ask. It widens a write to its page, sends an append to the end that it knows, and pads a direct read.
Those are the behaviours that [the rule for NFS](nfs-one-rule.md) found on a real client. It has no `ESTALE`, no modes and no torn writes.
