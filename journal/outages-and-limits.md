# A file server's outage, and a program's own limits

## A sync that fails

A sync that failed in an outage halted the job at once, though Regrow's other calls waited for five minutes. A failed sync may have dropped the
writes that it could not store, and the next then succeeds. These options were weighed by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Sync again | says nothing of what was dropped |
| Keep digests, and read the bytes back | a cache may answer, a later write spoils an earlier digest, and it can only halt if bytes are missing |
| **Hold the unsynced writes, and make them all again** | chosen. It needs no read, and the rule is a successor's: the job halts if another rank has written there since the run began |

It costs one copy of each write to a shared file system, held until the rank settles, which is after 64 MiB at most. A failed write is treated
likewise, since its error may be that of an earlier one. A directory has no unwritten pages, so its sync is simply repeated, and so is a read.

Where Regrow does not have the bytes it still halts: for an append, a scratch file, a writable mapping, or while a child may be running.

## Limits on descriptors and on the size of files

Regrow works inside the rank's process, so the program's limits stopped its claims and its captures too.

| Option | Verdict |
|---|---|
| A thread with descriptors of its own, as the keeper of archives has | the limit on size is the whole process's |
| Raise a limit when a call fails | many callers take a failure for an answer, and the first sign of too long a file is a signal |
| Keep the limits high, and enforce them in Regrow | `socket` and writes to the system's files do not pass through it |
| **Lift the soft limits while Regrow works, and impose them for the program's own calls** | chosen. It costs five system calls in each use of a file |

A hard limit cannot be raised again, so one that the program lowers is only shown as lowered.

A wrong guess: that a successor may take every write of the run in doubt to have succeeded. One that passes the limit does not, and a
test that kills such a rank showed it.

## Looking up mapped files

Each capture asked the file server about every mapped file and the working directory. Ranks that used no files stood still for 32 s of a 40 s
pause of the server. A file that nobody may write, as all kept code is, and the working directory are now looked up at a process's first capture alone.

## The waits and limits, as built

A rank's read, write, sync, `stat`, listing, or `open` without `O_CREAT` and `O_TRUNC` that fails in an outage is tried again for up to five minutes.
The rank is then restarted on another machine, if it has synced its writes and no other machine has had that trouble within a day. Otherwise the job halts.
For that day, its machine is given ranks only if no other can take them. A restarted rank waits for the files that it had open or mapped, for its script's and for inputs that it reads again, and moves on, in the same way.
That holds for a mount that has been dead all along too, since nothing tells it from an outage. The warning and the halt name the path.
A script's or a child's call on a file waits for as long, with no warning, and then the job halts. Those of `df`, and of a program that cannot be watched, do not wait.
Some of their changes cannot be repeated: one that makes, moves or removes a name, an append, and a write, sync or `close` that may have dropped earlier writes.
These wait before they are made, and halt the job at once if they fail all the same.
A rank's other calls give the program the error. A failed sync may have dropped
earlier writes, so the rank makes those again. It halts at once if it does not have the bytes: after an append, for a scratch file, or while it has a
child or a writable mapping. A restore, the writing of an archive and the note that the job has ended wait for as long.

`ulimit -n`, `ulimit -f` and the umask bind the program, and not Regrow's work inside it. For that the two limits are lifted for a moment, in which another
thread may pass them. A hard limit that a process lowers binds that process, but a program that it starts inherits only the soft one.

## The rules in full

As of 0.3.0. [The manual](../docs/files.md) has the short form.

| The call that fails | What happens |
|---|---|
| A rank's read, write, sync, `stat`, listing, or `open` without `O_CREAT` and `O_TRUNC` | It is tried again. After five minutes the rank is restarted on another machine, if it has synced its writes and no other machine has had that trouble within a day. Otherwise the job halts. |
| A rank's sync that may have dropped earlier writes | The rank makes them again. The job halts at once if it no longer has the bytes: after an append, for a nameless file, or while it has a child or a writable mapping. |
| A rank's change to a name, a length or an attribute | The rank looks whether it was made, and makes it again if not. |
| Any other call of a rank's | The program gets the error. |
| A script's or a child's call | It waits, with no warning, and then the job halts. It halts at once for a change that cannot be repeated: a change to a name, an append, or one that may have dropped earlier writes. |
| A call of `df`, or of an unwatched program | That program gets the error, so check its exit code. |

`ulimit -n`, `ulimit -f` and the umask bind the program, but not Regrow's work inside it. A rank that starts afresh elsewhere keeps its umask and soft limits, within that machine's hard ones. A restored rank keeps what `taskset` gave it, and `mlockall` unless the machine's `ulimit -l` is lower.
A program may raise its limit on the stack by up to 64 GiB, if the hard limit allows all of that. Otherwise the stack ends at 128 MiB, or at the limit that it began with.
