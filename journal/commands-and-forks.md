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

## The rules in full

As of 0.3.0. [The manual](../docs/scripts.md) has the short form.

| The rank fails | What happens |
|---|---|
| with a child that is running, or after it has called `exec` | The job halts, unless the command can be run again. |
| with a process in the background, unless it has seen that gone at a checkpoint or at the end of a later command | The job halts. See monitors. |
| after a child has ended that it has not waited for | The job halts, unless the rank has since begun a send or a receive, or a durable checkpoint has followed. |
| after a signal handler has reaped a child, as that of a static libgfortran does | The job halts, unless a checkpoint has followed. |
| after starting a child that could use its shared memory, a socket, a pseudo-terminal, an `eventfd`, or a pipe of a second thread | The job halts, unless a checkpoint has followed. |
| after a `vfork` of its own | Replay leaves a doubt, since it lacks what that child stored in the rank's memory. |
| after a child of `fork` or `subprocess` ran several commands, or one that depends on its own id, the time, a file or a failed call | Replay leaves a doubt, since it cannot show that the command would be the same. |

If a rank fails while it waits for a command, such as `gzip`, `cp` or `ncdump`, its successor runs that again. The second run is shown the files and the date as the first found them.
Changes that the first had made are skipped, so each is made once and none is taken back. After `popen`, `posix_spawn`, `fork` or Python's `subprocess`, the rank must have done nothing but wait for the command or its first output.

The job halts instead if:

- the second run asks for other changes, as when a name or a line has a random number or a process id in it, or needs more than 4 KiB of a file that has been overwritten since;
- before a change, the command had looked at another process, as `ps` and `kill -0` do, or at `/proc` for more than itself and the machine, or a traced program had read the date;
- the failure came within a call that appends, or changes a name or an attribute. Within any other write it can leave a doubt;
- the command had opened a device or a named pipe, sent a signal, used a socket or a lock other than HDF5's for reading, or run an unwatched program;
- it had made over 2,000 small changes, read the date or small pieces of files some hundred thousand times, or written to a deleted file, through a mapping, or on a file server other than NFS;
- the rank has moved, and the command had used an own disk, or the new machine has only a copy of the job directory.

Each change costs two small writes in the job directory. Up to 4 GiB of files that a command has opened and then deleted take room there until it ends.
