# Commands and forks

## The problem

Replay starts no child. That left two questions: may a command that was cut short run again, and would the child have been the same?
Five modules of 873 lines answered them case by case, and a child of `fork` that looked at a file first was still not compared.

## A command that is cut short

A trail of the command's steps let it run again even after a shared `flock`, if no other process had been refused. That needed records
of refusals in every process that locks. Now the first change, lock, signal or connection raises a fence, which falls when the status is saved.
A command that changes nothing no longer writes to the job directory at all. A failure inside `ncdump` now halts the job.

## A program's own `vfork`

Its child may store anywhere. The rank used to park its other threads and take a digest of all its memory, twice, for each such child.
Now a replay that passes one leaves a doubt. `posix_spawn` and the `vfork` of Python or Julia run none of the program's code, and leave none.

## The command of a child of `fork`

| Option | Result |
|---|---|
| Doubt every replayed `fork` that ran a command | Python before 3.10 forks for `subprocess`, as gfortran does for `wait=.false.` |
| Look for the command's words in the rank's memory | Built earlier. It compares only words that the rank still has |
| Let a copy run until a call that is not harmless | Built earlier. Python's child lists `/proc/self/fd`, and was never compared |
| **Let a copy run with every such call feigned, and doubt a mismatch** | Chosen, for an interpreter's `vfork` too |

A match is proof whatever the copy was told, since the world got the very command that replay would give. A mismatch may be the
feigning's fault, so it is a doubt and not a halt. A feigned `clone` returns zero, which takes the copy on into `system` as its child.

## What went wrong

Whether the process is an interpreter was read from `/proc/self/exe` each time. After a restore that names the `regrow` command, so
Python's `vfork` passed for the program's own. The digest had hidden this, and the new receipts made replay diverge.

## Rare halts, as built

| The rank | Warning | If it fails |
|---|---|---|
| has had one end while it ignores `SIGCHLD`, or after `execute_command_line` with `wait=.false.` | | halts, unless it has begun a send or a receive since, or a checkpoint has followed. If the checkpoint came first, that must be durable |
| has left a process in the background, and has not seen it gone at a checkpoint or at the end of a later child | | likewise. [An archive goes on without it](../docs/scripts.md#monitors) |
| since its last checkpoint, has started a child that could use its shared memory, a socket, a pseudo-terminal, an `eventfd` or a pipe that a second thread uses, or has used a child's pipe with `EPOLLONESHOT`, or with `splice` to anything but a file, or has read a file of the operating system's that a child had too, from a second thread or with `readv` or `sendfile` | | halts |

A child of `fork`, or of Python's `subprocess`, puts its command together itself. Replay runs a copy of it that can change nothing, and leaves a doubt unless that
comes to the same command. It does not if the child runs several commands, or if its command depends on its own id, the time, a file or a call that failed.

A process counts as [unwatched](../docs/scripts.md#unwatched-programs) once it makes a 32-bit call, or its own `clone`, `fork` or `sigaltstack`, as Go's runtime does. So does a child of `clone` that runs beside the rank in its memory.
