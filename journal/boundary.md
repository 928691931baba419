# Recorded, fenced or doubted

## The problem

At 6e84a789 the README listed 35 ways to a wrong answer with code 0. Twelve hours of mending them one by one had taken `crates/interpose` from 14,000 lines
to 25,142, and most fixes brought new cases. Of 14 ocean and climate codes whose sources were read, none did most of what that code emulated.

## The choice

Whatever a job does outside messages is *recorded*, or *fenced* (a failure during it halts the job), or leaves a *doubt* (the job ends with 1).
A fence suits a danger that passes soon, and a doubt one that lasts. With 84 losses in three weeks, the chance of a halt is 1 - exp(-84 f), where f is the share of the
time for which an average machine is fenced: 0.3% for a start of 60 s, and 2.3% for a command of 1 s in every hour (calculated).

## Where a doubt is kept

| Option | For | Against |
|---|---|---|
| A file in the job directory | any process can write it | a copy of the directory, or a lost mount, hides it from the console, and the job exits with 0 |
| A record from the rank, like a warning | no wait | scripts and commands have no link, and the rank's machine may be lost before it is passed on |
| **The board, and from there the consensus group** | needs no file system, and reaches `status`, events and archives as all else does | the process waits for the daemon's next tick (25 to 100 ms) and a commit |

Doubts are rare, so the wait does not matter. Two that are noted in one instant may lose one's words, but never the code. The roster holds 20.
With protection off there is no board, and the one doubt that needs no failure goes as a record.

## Fences

A fence is a synced file, as the marks of signal handlers were. Each incarnation has its own, since a paused predecessor could otherwise remove its successor's.

## Readings that replay adds or leaves out

Readings between two other calls are handed out in order, so one more or fewer shifts the rest. [Matching them by their places](bugs/readings-in-a-timed-wait.md) guessed wrong in
ordinary programs, with code 0. Any difference from the record now leaves a doubt. A reading that replay leaves out shows by its outcome. One that it adds looks
just like one that found nothing new, which had no outcome.

| Option | Result |
|---|---|
| Put the count of readings into the next receipt | misses the last interval before the failure, which has no next receipt |
| Give every reading an outcome | exact, but a spin on a clock would make ten times the receipts (calculated) |
| **In a rank with threads, give one to the first 16 unchanged readings of an interval, and then to the first of each run** | misses only readings that are added at the end of such a run, all of which show the same time |
| Delete the matching by places | 195 lines fewer, but a C++ program that sends timings around `wait_for` would halt where it now finishes with 1. It stays |

Two test programs took a random number of idle readings on purpose, and now ended with 1. Nothing tells those from a reading that matters, so that is given up.
Python's wait for its global lock would look like a difference too, since it is a timed wait between two recorded readings. Waits that follow an unrecorded reading are exempt.
Clocks now run through added readings. That ended a hang, and replaced the code that showed such a wait its deadline.

## Six gaps that reading found

**A replaced rank's handler or trap.** Its fence is a receipt, saved before the deed, which sealed loggers refuse. Reading that again found two holes. A fence that was raised during a capture had its receipt
before the checkpoint, where a successor with a copy of the job directory never looks. The daemon now writes it again after the checkpoint, which waits for it. And a script's other threads went on while one waited
for the fence. The first fix of that overflowed the stack, since raising a fence makes calls of its own.

**The mark of an unwatched program.** The consensus group marks the machine before the program runs, and adds the doubt in the step that restarts a rank. A daemon that doubted later could lose a race with the job's end.
That replaced the mark which each rank took along. The files stay, since they outlast a leg and know computers.

**File systems of unknown kinds.**

| Option | Result |
|---|---|
| List more local kinds | FUSE may be either |
| Demand every file after a move | a file that another rank or the user has merged and deleted would leave a doubt |
| Demand one file in a directory with its old inode number, or a directory that has changed since | built first. It is evidence and no proof: a test with cloned disks lost an appended line, with code 0 |
| Compare times of change too | images of disks have the same, and a prologue that stages a file gives it a recent one |
| Leave a random token there | it would show in the program's listings |
| **A doubt after any move, unless the file system is the job directory's or GlusterFS** | chosen |

A computer that reads another's list has proved that they share the job directory. A site with an unusual parallel file system has to keep that there.

**A wrapper's second thread.** The image is a state that the process was in. If the thread has since taken nothing and given nothing, going on from there is a run in which it had no core meanwhile, which
Linux allows. Clocks and random numbers have no reader but itself. The exception was `sigwait`, which takes a signal that will not come again, and is now fenced.

**A `mkdir` that elects.** Given `EEXIST`, `mkdir(d);` and `if (mkdir(d) == 0) work();` make the same calls ever after. The first is what ordinary models do, and must get no doubt. So no rule that goes by calls can doubt
the second, and that is an assumption. The command says by `-p` which it is, and gets the doubt without. The error could be prevented, by telling each group's first caller that it made the directory.
That is more emulation, with its own election, replay and `rmdir`, and was not built.

**Stderr beyond 64 MiB.** A checkpoint dropped the digest that replay still owed, and of two predecessors only the further was compared. The end of each predecessor's stream now stays in the checkpoints until
the stream has matched it, and any that is left at the exit is a doubt. A halt would have come again after every resume.
Predecessors were first told apart by a step back in position, which a replay with one long write does not make. Each now begins with a receipt that is such a step.

## What the rule cost

`crates/interpose` went from 25,142 lines to about 23,500, against an aim of 22,000. It was at 21,834 once the emulation of scripts, commands, own calls, own disks and stdin had gone.
Locks on NFS, inputs, threads that write, and what independent tests then found brought the rest back. Nothing is left of what the design gave up, so to get under the aim now would cost recoveries that the manual promises.

The halo benchmark did not change measurably. By turns, with `bench/same-cores build named --seconds 30 --turns 1 --touch-memory`, 6e84a789 took 3.21, 3.01 and 3.04 times
Open MPI's time, and 43898a87 took 3.07, 3.21 and 3.17. The same command had given these on another day, before and after clocks became exact:

| Turn | Commit | Peer, s | Regrow, s | Ratio | Time that the cores waited for the host, s |
|--:|---|--:|--:|--:|--:|
| 1 | 7481b8d | 32.37 | 28.96 | 0.89 | 5.6 |
| 1 | d473c8b0 | 31.79 | 105.86 | 3.33 | 8.2 |
| 2 | 7481b8d | 29.67 | 29.72 | 1.00 | 0.3 |
| 2 | d473c8b0 | 30.55 | 101.83 | 3.33 | 0.7 |
| 3 | 7481b8d | 30.83 | 28.76 | 0.93 | 0.3 |
| 3 | d473c8b0 | 29.44 | 99.27 | 3.37 | 0.4 |

Each rank sent 10,100 to 10,800 messages a second, where it had sent 37,100 to 38,200. An earlier set of runs, of 6bbe6e69, gave 3.05 in its one turn on a quiet host, and 4.62 and 3.68 on an overloaded one.

## What raises each doubt

As of 0.3.0. [The manual](../docs/halts.md#doubts) says what to do about each.

| The doubt says | Why |
|---|---|
| `has read a clock more or less often in replay` | The main thread waits for another with a time limit, so a restarted rank may have been shown the wrong reading |
| `has a file in danger` | A lost machine's last call may land, or may have landed, on a later change |
| `had fallen silent in an append to it` | A command or a script was killed, paused or lost in the middle of an append on NFS, and others have gone on |
| `has a script or a command that could not read` | Another machine had deleted or replaced a file that it had open on NFS, so the read failed |
| `which was free while the job was stopped` | A file that the job uses under a lock was changed between the archive and the resume |
| `was free while that had no process` `a child that cannot be watched may have taken it` | Another process may have had a lock of the job's |
| `that file's end is left over` | A wrapper's restored filter has not come to the end of its file, so it had written more before a failure than it has since |
| `The ranks of its first computer have been parted` | Ranks that began on one computer have stored into one mapped file on NFS from two, or one has appended there in a signal handler, or has changed a file on GlusterFS |
| `That is on tmpfs` | Replay has read a large mapping, and cannot tell whether another process has stored into it |
| `has timed more work in a parallel region in replay` | The main thread got more OpenMP tasks, or other work with no recorded order, than the first time, so its clock may have stopped or run backwards |
| `has seen a clock run backwards in replay` | The main thread read it in a signal handler that had interrupted MPI, or while another thread was in MPI. Such readings are not recorded |
| `failed just as it sent a datagram` | Nothing shows whether the datagram left, and it is not sent again |
| `its files could not all be stored` | A machine's own disk gave an error as the job's files were synced at the end |
| `has ended without` `whose list cannot be read` | A file was on the own disk of a machine that its ranks have left, and was neither replaced nor deleted. A log has only its later lines |
| `which ranks of another machine had made` | Ranks of two machines have come to share one. One has left a file under another name, has appended to or deleted the other's file on its own disk, or has removed a directory that both had made |
| `whose mode, owner or times the job had set` | After a move, a rank has examined or listed a directory or a link on an own disk, which lacks those attributes there |
| `cannot tell whether another rank of its first machine has made` | After a move, a rank failed in a `mkdir` on an own disk, which may have elected it |
| `nothing proves that the file system of` | A rank has moved to another computer, and the job has changed files on a file system of an unknown kind |
| `has written lines to stderr that may be lost` | A rank wrote over 64 MiB there between two checkpoints and failed, and its successors wrote other lines |
| `which wraps MPI's calls, apart from another user of MPI` | A program that is not linked with MPI, such as Python, has loaded a profiling layer with one of several libraries that use MPI. It wraps the calls of all or of none |
| `which cannot be watched, and a rank was restarted or resumed` `whether a program has run unwatched on its computers` `out of sight of the job directory` | An unwatched program may have left a file on that computer, or used a process id or a time that the restart has changed |
| `has replayed a ... of the program's own` | Replay lacks whatever the child of that `vfork` had stored |
| `cannot show that the child would have run the same command` | The command of a child of `fork` depends on what only that child knew, or replay has diverged |
| `has listed the processes of its computer` `may be a script on another computer` | The script of a restarted rank has no process until its program ends, so a watcher may have taken it to have ended |
| `on a file system that cannot tell a new file from a deleted one` | That has neither file handles nor times of birth, so a restarted rank knew its file only by the inode number, and another rank or a command had removed a file of that name |
| `which had been running in the background and may have had work left` | A resume has gone on without that process |
| ``whose output is missing from the log of `tee` `` | Regrow writes that log itself, and does not see what an unwatched program prints, or one that the rank has become by `exec` |
| `has run past a time limit of its script` | A timer of the wrapper, such as that of `timeout`, has expired while a restored rank had no wrapper |
| `with an earlier state of its script` | At the archive, the script had gone on from its wait for the program, in a trap or a second thread |
