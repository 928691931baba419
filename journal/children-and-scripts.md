# Children and scripts

**Decision:** a child that a rank starts after `MPI_Init` is replayed like a file. A script around the rank is captured
with it, and before that runs again and is watched. The code is `children` and `script` in `crates/interpose`.

## The problem

Only `system` was recorded. Any other child ran again in replay, and so did a wrapper script before the first checkpoint.
`tee -a` and `>>` appended twice, and `rm -f output.*` deleted what replay would not write again. After a checkpoint the rest
of a script never ran. The job ended with code 0, and a warning.

## Children

| Option | Why not |
|---|---|
| Run it again, and halt if it changes a file | what it says may differ too (`date`, or `wc` of a file that has grown) |
| Record the child's own calls | it runs beside the rank, so its receipts have no fixed place among the rank's |
| **Do not run it; record its id, its pipes, its end and what it printed** | chosen: works for static programs too |

The id is known only after the call, and `posix_spawn` and `vfork` start the child on another stack or use up the caller's.
So that one call is made in the assembly of `patch/entry.rs`, which then comes back in with the result.

A wrong start: reads and waits were first made inside the session, like those of files. A thread that feeds the child from a file
would then wait for the thread that waits for the child. They are now made outside it, and recorded afterwards.

A child's stdout and stderr were at first two files in memory. An independent review showed that `echo x >/dev/stderr` truncated one, that merged
streams changed order, and that a process in the background was never heard. Now an output that is a file is inherited as it is, and the console is
replaced by a real pipe. A process that shares the rank's memory empties it, since the rank may be waiting, and a thread would change the program's heap and locks.

A failure during a child's life halts the job even if the child is harmless, since nothing watches it.

### Pipes

At first a pipe stayed a child's for ever, and only `read`, `write` and `poll` were recorded. An independent review showed that
`select` and `epoll` then swapped a child's stdout and stderr, and that a pipe which outlived its child halted the job.

| Option | Why not |
|---|---|
| Record every call on the pipe until it is closed | when replay ends the real pipe is empty, and the rank must halt |
| Record only what it holds when the child ends | the rank reads it before then, in pieces that timing decides |
| **Both: record the calls while a child lives, and the contents when the last has ended** | chosen: replay refills the real pipe, which is then the rank's own |

So a pipe that the rank has used by itself needs no rule of its own. A call that cannot be recorded is noted in the receipt for
the child's end, and replay halts there.

`posix_spawn` reports a failed `exec` through the caller's stack. Wrapping it would miss `popen` and `vfork`, so the bytes that changed
there are recorded instead. That is done only if the child exits before `exec`, since other threads may write to the same frames.
Other stores by a child of `vfork` are not recorded, and POSIX leaves them undefined. To find them would take a comparison of all memory
at each start, and to halt at every `vfork` would give up Python's `subprocess`.

A file of the operating system's is not recorded, but a child shares its offset. To halt whenever the rank reads one during a child's life
would punish a program that only reads beside a `popen`. So those reads are receipts until the last child has ended.

## Scripts

A shell cannot be replayed in that way: one of its children is the rank, nobody knows beforehand which, and it reaps them in a
signal handler.

| Option | Why not |
|---|---|
| Halt whenever a script would run again | most scripts only set variables |
| Run it with every change suppressed | it reads files as they are now, and may silently choose other names |
| A seccomp filter that reports changes | the rank would inherit it |
| **Divert its C library too, and halt before any call that would change a file** | chosen |

A call that changes nothing is let through, so `cp input work/` may be repeated: its truncation is left out, and each write is
compared with what the file holds. The shell's `wait` is diverted too. Otherwise it runs the lines after a crashed program
in the moment before the daemon ends it.

## What a script hands to the program

An independent review ran `RUN=$(cat next) ./model`, where the job rewrites `next`. Only the arguments were checked, so the
restarted rank had another number, and the job ended with code 0. A pipe did the same.

| Option for the environment | Why not |
|---|---|
| Halt if it differs | `$$`, `$RANDOM` and `$HOSTNAME` differ in ordinary scripts |
| Set the first one's variables in the new process | libraries have read theirs already, and the stack's address depends on their length |
| **Record it first of all, and `exec` the program again with that** | chosen |

Recording the reads from a pipe is not enough, since the part that had not been read may differ too. Draining it would rob
other processes of the script. So the rank waits for the writer to end, looks at all of it with `tee(2)`, and records a digest.
The price is a halt for a pipe of over 1 MiB or with a slow writer, which used to be trusted.

## The rest of a script, after a restore

| Option | Why not |
|---|---|
| Halt | right, and the first version (45ddc1e). But it halts for a wrapper that has nothing left to do |
| Run the script again at the end, with the program left out | its first half would change files again, or see the finished ones |
| Restore the whole family with the rank | process ids and pipes between them would have to come back too |
| **Capture each ancestor in its `wait`, and restore them one by one when the rank exits** | chosen |

An ancestor that has one child and is blocked in `wait` cannot move until the rank ends, so one image serves the whole job, and
no two of them ever have to run together. The rank keeps the images in its own memory. Nothing in the daemon, the vault or
the protocol knows of them, except that a script which has changed a file brings the first checkpoint forward.

`tee` runs beside the rank, and how much it had written when the machine died cannot be known. But its work is trivial, and
it is by far the commonest filter, so the rank does that work itself, through the same recorded writes as any other.

This found an older fault: after `exec model 2>&1`, a restored rank printed its stderr to the console's stderr. The launcher's
pipes were known by what descriptors 1 and 2 were at start-up, and are now handed down apart from those.

## A channel is known by its inode

An independent review read a child's pipe through `/dev/fd/N` and `/dev/stdin`, and replay found it empty, because pipes were
followed only through `dup`. Now a descriptor that is opened takes the state of the listed pipe with the same inode, and every
duplicate of an output is diverted with that output. A pseudo-terminal is not recorded, since what it holds cannot be put back:
replay halts at a child that ran while the rank had one.

## The rules in full

As of 0.3.0. [The manual](../docs/scripts.md) has the short form.

**What is restored.** A script gets back the id by which it knows itself, its open files, its working directory and any lock that it shares with the program. Output that is redirected to a file comes out whole, and so does `./model | tee log`.
Regrow writes the log of that `tee` itself. So an unwatched program whose stdout or stderr leads there, or one that the rank becomes by `exec`, leaves a doubt. One that `--trust` names is traced then.
Other filters, and processes in the background, come back too.

**What is not.** A restored rank has no `timeout` around it, and leaves a doubt once it has run past that limit. With any of the following there is a warning at the first checkpoint, and the rank's failure halts the job:

- a static shell, or a process beside the rank that cannot be captured;
- a pipe on the program's input that is not complete within 1 MiB and two seconds;
- a named pipe, a socket, or a lock that the script alone has.

From a failure until the program ends, the script has no process. So wait for a file and not for a process: a listing such as `ps` then leaves a doubt, and any use of the script's id but `kill -0` halts the job.
Halts explains the rarer cases.

**Signals.** A rank that dies of a signal after `MPI_Init` is restarted, whatever its wrapper would do next. One that its own script ends, as `timeout` does, has not failed.
Once a script has had a trapped signal, or has done anything beside the program, a failure halts the job until a checkpoint has found it simply waiting again. A resume from before that leaves a doubt.
A script whose second thread uses a file never counts as waiting again.

If `SIGKILL` or `SIGTERM` ends the program or a command before `MPI_Init`, and before any change, the rank starts afresh, up to twice. It does not if the process raised the signal itself, or had used half of the script's `ulimit -t`.
**As under MPICH,** a script goes on after any other death of a command, or of the program before `MPI_Init`. So use `set -e`, or exit with the program's code.
