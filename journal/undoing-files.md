# Undoing files

**Decision:** after an archive's cut, whoever is about to change something first records how it was, in the job directory. The
first record of each thing stands, and the file system decides which is first. `regrow resume` restores what the records say.
The code is `crates/undo`, and `undoing` in `crates/interpose`. What a user can rely on is in [docs/undoing-files.md](../docs/undoing-files.md).

## The problem

[Replay leaves files alone](files.md), because receipts say what happened to them. An archive has no receipts of what came after
it. So resumed ranks do all that again, live, to files that have seen it once: appends double, a counter is read from its
future, `O_EXCL` fails, and a deleted input is missing.

| Option | Why not |
|---|---|
| Copy the files into each archive | the cost is that of all output so far, every hour, and nobody knows which files will be changed |
| Snapshots or reflinks | they need root, or a file system that clusters seldom have |
| Hold changes back until the next archive | ranks, children and people read the files meanwhile |
| Keep all receipts in the job directory, and replay to the end | that is the central logger, and the last ones would still be lost |
| Cut open files back to their old length | right only for appends to a file that stayed open |
| **Record how things were, when they first change** | chosen: the cost is that of what is destroyed |

These were reasoned, and not built.

## Records that need no order

An undo log is played backwards, so the logs of 4,096 ranks would need one order.

| Option | Why not |
|---|---|
| One log, appended to by all | NFS does not make appends atomic |
| A log for each rank, merged by time | calendars may differ by seconds, and ranks take turns on a header in microseconds |
| Logical clocks in messages | on the data path, and blind to turns that are taken through files |
| A lock in the job directory | a lost machine holds it |
| **A file for each thing, linked into place only if there is none** | chosen |

A record is not of a change but of a state: "at the cut, this path named nothing", or "block 5 of this file held these bytes". A process
looks, records, and only then changes. If it has seen another's change, then the other's record was there first, and its own is refused.
So a restarted rank has nothing to recover, a record is whole or absent, and a child can take part with no more than the directory and the number of the cut.
Across cuts the earliest record counts, which makes the older archive no special case. The roll-back uses up no record, so it can be made again.

All this needs the cut to be one instant for files, which archives provide. Otherwise one rank's append after its capture could lie before another's
from before its own.

Names are recorded by path and contents by inode. To find records by path, renaming a directory counts as renaming all that is in it.

A record that is deleted would leave no trace, and scratch file systems are purged. So their names are also appended to a tally. That is never synced,
and may lose entries, which only weakens the check.

## What went wrong

- **A hard link can be seen.** At first a renamed file was kept by a link, like a deleted one (0ecbc46). The first end-to-end test ended with
  `gzip: packed has 1 other link -- file ignored`. A rename now records where the file went (7eea2d2), which also spares a copy across file systems.
  The price: if one rank renames a file to a name in the instant in which another replaces that name, the file was lost. See below.
- **Reading the old bytes would drop the program's locks,** since its descriptor may be write-only and closing another releases them. They
  are read by a short-lived process that shares the rank's memory.
- **Random histories found two faults that the examples had missed,** one of them only after 7,383 cases. A file with two names that came back as a copy left its
  other name changed. And a file that was open under a name it no longer had was recorded under that name. Both are now put right or reported.
- **A computer that is started again has a new boot id,** so a job on one workstation would have taken its own disk for a lost machine's (`files/resuming.rs`).
- **A killed daemon can keep its port for a while.** At a load average of 140, a resume straight after a power cut found one in use, and refused. It now waits.

## What a review changed

**A warning is no use to a batch script.** `resume` used to warn and go on when it knew that a file was not put back, and the job could end with
code 0 and a wrong file. Now all such doubts are found before anything is touched, and it refuses. That includes own disks: a rank halts for a file on
*another* machine's disk, but a requeued job often gets the same machines, and would append twice.

**Racing renames.** The test that raced them had been changed so that it passed. It is back, with one that tries any order of looks and calls.

| Option | Why not |
|---|---|
| Link every renamed file | `gzip` sees it |
| Link it until the rename is done | a crash leaves the link, and a child has no hook after its call |
| Copy every renamed file | moving a directory of output would copy all of it |
| **Mark each name before looking, and copy a file only if it goes to a name that two processes have marked** | chosen |

The others were reasoned, and not built. Marks cannot tell a race from taking turns, so `mv log.1 log.2; mv log log.1` in a shell copies `log`, once for each archive.

**Syncs.** `tests/power.rs` models each directory as it was at its last sync, and loses the records that came later. It does not model a file's bytes.
Reading found two faults. A roll-back that followed an interrupted one did not sync what the first had put back, and then let go of the links. And a file that one rank wrote
on a workstation's disk, and another renamed, was not synced for the archive.

**Random histories found a third fault:** after `mv d e; ln -s e d` the files of `d` seemed to be in place, through the link, and were set aside with `e` without a word.

With six times as many hard links they found needless refusals, now avoided by linking from a name that the file still has, and a link that an
interrupted roll-back left in a half-deleted shelf.

**A kept file had no checksum,** so damage to it went unnoticed. Reading all of a large one would make deleting it slow, so up to 64 blocks are digested.

**NFS** clients remember what a name was, or that it was absent. The keeper now asks the server about the directory before it looks at a name. That is reasoned: no NFS was tried.

## Costs

    mpicc -O2 bench/undo.c -o undo    # its first lines say how to run it

Microseconds, the range of three alternating runs. A shared 32-core computer at a load average of 40 to 65, with the files and the job directory on one ext4 disk.
No network file system has been measured. The figures are from before marks and checksums, which add to deleting and renaming.

| | No archive | After one |
|---|---|---|
| write 8 KiB at the end | 3.8-4.0 | 6.8-8.3 |
| write 1 MiB at the end | 240-360 | 290-440 |
| write over 1 MiB, the first time | 170-230 | 3800-7600 |
| and again | 180-290 | 230-350 |
| open and append, the first time | 70-240 | 1900-2500 |
| and again | 50-240 | 130-290 |
| make a file | 180-340 | 1400-6300 |
| delete a new file | 65-180 | 50-210 |
| delete an old file | 50-90 | 1800-5000 |

Without an archive a change costs one more load of a shared word. With one, a model that writes over a restart file of 1 GiB in place pays 4 to 8 s
once for each archive (calculated). One that writes a new file and renames it pays a few milliseconds.

## What a network file system showed

The audit on GlusterFS found a wrong reading with no failure at all. One rank replaces a file by renaming over it, and tells another, which
opens that name and gets the old contents: 13 times in 79 steps with archives, and never in 173 without. A client remembers which file a
name stood for, and looks again only when the server says that the file is gone. Our hard link kept it from going. So where names are
cached like that, a replaced file is now copied. We had thought of a link as something that nobody else could notice, and after `gzip` this was the second time.

There too, the loser of a race to make a directory is told that it exists a moment before it can see it. It now waits.

Then the file server itself lost power, and everything that children had appended was gone, even from before the archive. One resume
refused, and another ended with code 0 and 14 wrong files. We had trusted `syncfs`, which succeeds on FUSE without telling the server.
Children and scripts now open files there with `O_SYNC`. Syncing on close would be cheaper, but a shell leaves that to `exit` or `dup2`.

## Recording only reads

An independent review found a wrong answer with no failure at all: with archives, a file that had lost one of its two names still had two links.
That was the third time that a hard link had been seen, after `gzip` and GlusterFS, and each time we had mended the case.
**The rule is now that recording only reads the program's files, and copies what would be lost.** Much of the above about links is history.

| Option | Why not |
|---|---|
| Keep the link, and subtract it in `stat` | the time of the last change shows it too, and so does any program that we do not watch |
| Turn `unlink` into a rename to the shelf | an open descriptor shows one link and a new path, and other machines go on reading the file |
| Link only if a lease shows that nobody has the file open | leases know nothing of other machines |
| **Copy** | chosen. It costs time and room in proportion to what is destroyed, once for each archive |

The others were reasoned, and not built. With the links went the sampled checksums, the counting of links, the list of file systems that cache names,
the step for files that become scratch, and the marks for dropped links. A copy is one record with one digest and two syncs, where it was one for each MiB.
Once it stands, writers record no more blocks. So whoever has read a block looks for the copy again before putting that on the shelf.

The price besides time is that a deleted file comes back with a new inode, and that its other hard links must be found. A resume searches outwards
for them, believes only a file's handle, and refuses if it finds none.

**The keeper's own descriptors could be seen too.** They took numbers, a process with none to spare was halted, and the program's umask applied to the records.
So all of its work now runs in a thread with an empty table of descriptors, where only the reading had run in a process. A thread dies with its rank,
adds nothing to the children's times, and copies no table, which on NFS would flush every open file. A write that needs no record starts none.
Children were watched only once there was an archive, which showed as a descriptor and as `ENOSYS`. They are now always watched.

**Errors were taken for absence.** In many places a failed look meant "there is nothing to keep". If the file server came back before the program's own call,
that changed a file without a record. We found this by reading, while making the keeper wait out an outage. Only the errors that the call itself must meet count now.
With `JOB/undo` on a GlusterFS 10.3 server on the loopback interface, killed for 40 s, a rank's `unlink` waited, went on 4 s after the server was started again, and was taken back.
Two mounts gave one file the same `glusterfs.gfid`. NFS, Lustre, GPFS and CephFS have still not been tried.

**Guesses that became proofs or refusals.**

| It was | It is |
|---|---|
| an inode number and a time of birth identify a file | its handle does |
| a file made with the flags of `mkstemp` on a machine's own disk is harmless | any file there is noted until the job removes it |
| the path that `/proc` gives for a directory is true | it is looked up again, since another machine may have renamed it |
| a path under `/proc` or `/dev` is no file | what it leads to decides |
| nobody has looked under a directory that is being moved | marks are left there too |

For the last we let three processes look and call in any order, among directories that change places. Marks alone left wrong files within 28 to 1,289 histories:
a directory that was moved twice came back with a file that nobody had recorded. So a moved directory is now recorded as *listed*, after which any name in it without a record is new.
A file that is found shorter than its records explain is a refusal. In 10,500 histories since, none was wrong and 4 were refused.

The test accepts a refusal only if a directory moved between some rank's look and its call, and no file was touched. It accepts three, and one more for each 500 histories.

    PROPTEST_CASES=2000 cargo test -p regrow-undo -- a_directory_may_move

Running the crate's tests without privilege found one more fault: a file's later name stayed in a directory that the job had protected, as a second link.

**Costs,** in microseconds, as the range of three alternating runs of `bench/undo.c` after an archive. The load average was about 120 on 32 cores, so every wait
for the keeper's thread was a wait for a core, and these are far above what an idle machine would show. None was to be had.

| | With links | With copies |
|---|---|---|
| write 8 KiB at the end | 7-17 | 10-20 |
| write over 1 MiB, the first time | 3,100-9,100 | 6,500-10,400 |
| open and append, the first time | 1,600-4,200 | 3,700-12,500 |
| make a file | 2,000-5,100 | 6,700-20,300 |
| delete a new file | 75-550 | 800-7,100 |
| delete an old file | 5,200-17,200 | 11,500-34,900 |
| delete an old file of 128 MiB | 25,000-147,000 | 97,000-196,000 |

## Other machines' caches

An independent review resumed jobs on GlusterFS with its default caches, and got wrong files with exit code 0 in three ways.

- A file's recorded length lacked another machine's last append. Even `statx` with `STATX_FORCE_SYNC` is answered from the cache, until the file has been synced. So it now is synced first.
- A machine kept the pages that it had written after the archive, since the roll-back had restored the size and time.
- A rename that the machine had made after the archive returned 0 and did nothing when it was made again. With two mounts of one volume, the old name was still found
  seconds after the other mount had renamed the file back, if the true name was looked up just before it. Looked up first, after a pause, it was found to be gone, and the rename worked.

So waiting for the cache to expire is not enough. A roll-back lists its paths, and each machine looks them up in both orders, each after a pause, and drops their pages.

## The records, as built

| The first time that the job | It keeps |
|---|---|
| makes a file longer | its length. Such a write also renames a mark that counts the bytes, though few of a long run do. The mark is synced only if the file is on a file server and the job directory is not |
| makes a file | its name, and which directory it is in. A new directory needs one record for everything in it, and a mark for each name, which is not synced |
| starts a program whose `stderr` is a file | a mark, each time, which that program removes unless the dynamic loader may have written there |
| makes, removes or renames anything in a directory | its times, and a digest of its names, for which it is listed |
| writes over or truncates old bytes | each MiB that it touches, or a copy of the file if that is more than half of it |
| empties, replaces or deletes a file | a copy of it |
| renames a file | both names. For a directory, those of everything in it |
| renames or links a new file | a mark that it is new, which is not synced |
| renames a file of the archive to a name that another process has also emptied, removed or renamed since | a copy of it, in case the two race |

## What a resume does, as built

No call can set a time of change (`ctime`) or of birth. So the resumed ranks, their scripts and their children are shown the old ones, the first until the file next changes. Anybody else sees the time of the resume.
A directory in which somebody else has made, removed or replaced a name since does not get its times back.

**A running job cannot tell that it has archives.** Regrow only reads its files, from a thread with descriptors of its own. So link counts, times,
locks, descriptor numbers and errors are as they would be without. One exception is the [stamp](../docs/archives.md#an-outdated-job-directory) on the directory in which it was started, which on NFS 3 is a hidden name there. The other is a time of last access that the system does not let a reader leave
alone: that of a symbolic link, of another user's file, or on NFS.

Your `chmod`, `setfacl` or `chgrp` of a file stays, unless the job has replaced that file or changed the same attribute. A backup causes no refusal, since a new time of change alone is no edit.

**Nothing is deleted.** What is in the way goes to `JOB/set-aside/N`, with a list of where it came from. So does a copy of each file of
up to 16 MiB that is rewritten, and of a larger one the end that is cut off and each MiB that is written over. With no room the resume does without those copies. A resume that is interrupted can be run again.

In these cases `regrow resume` **refuses**, names the file or the program, and changes nothing. So does `--check`.

| After the archive | To go on |
|---|---|
| something in `JOB/undo` was damaged or deleted, or an older `JOB/undo` has taken its place | bring it back from a backup that was made after the job ended |
| the stored stdin was damaged or deleted | copy the original over it. Or accept, if the program reads no more of it |
| `JOB/stdin.regrow-end`, which has the checksum of a stdin that came late, was deleted or damaged | bring it back from a backup. Or accept, if the stdin is right |
| somebody replaced a file that the job had changed, or cut it short | bring the job's own file back, or move that one away |
| somebody moved or deleted a file that the job had changed or renamed | bring it back, or accept |
| somebody moved or deleted a directory in which the job had made a file, within its working directory or on the file system of that or of the job directory. A directory for temporary files, such as `TMPDIR`, or one in whose place there is another, counts only if it is found among the 200,000 nearest directory entries | bring it back, or accept |
| somebody edited a file that the job had made or changed, or marks in `JOB/undo` were deleted | accept, with `--no-start`, and edit again. The edited version is in `JOB/set-aside` |
| somebody, such as another job, appended to such a file, or made a file in a directory that the job had made | accept, with `--no-start`, and bring their lines or files back from `JOB/set-aside` |
| somebody changed the mode, access control list, owner or group of something that would get its old one back | accept, with `--no-start`, and change it again |
| both the job and others appended to a file that a launcher prints to, and that has not been begun anew | accept. The log stays whole, and gets the job's later lines again. Give ranks a log of their own |
| the job [called a server](../docs/undoing-files.md#servers) | take back what that did, and accept |
| the job ran an [unwatched program](../docs/scripts.md#unwatched-programs), such as a static one | take back what that did, and accept |
| a process that was left running by a rank that had exited, and was no longer waited for, changed a file | take back what that did, and accept |
| the dynamic loader complained into a file before the job had changed that | take that line out, or accept |
| the job directory or `JOB/undo` was copied, emptied or restored, other than [after a stop](../docs/archives.md#copies-and-backups) | resume the original. Or make sure that the files are as at the archive, and accept |
| the job ran `ssh`, `rsh`, `srun`, `sbatch`, `qsub` or `bsub` | take back what that did, and accept |
| the job changed or left a file on a machine's own disk, in a job of several computers. What it made and removed again does not count | use other machines, or clear those disks, and accept |
| the job left a file on the own disk of its only computer, and is resumed from another to run on a remote host | resume on that computer |
| the job made a file on a shared file system that the resuming computer has not mounted, other than in a directory for temporary files | mount it |
| the job changed a file that it may not read, or removed another user's | put it right, and accept |
| the job removed a file, or changed a symbolic link or a FIFO, with another hard link, which is not among the 200,000 nearest directory entries | link it again, and accept |
| several processes raced to move directories and to replace a file in them, and that file was lost | bring it back, and accept |

These connections do not count as calls of a server:

- name services and the system's log: DNS, nscd, sssd, LDAP, NIS, winbind, Avahi, systemd and `/dev/log`;
- `squeue`, `sinfo`, `sacct`, `sstat`, `scontrol`, `qstat`, `bjobs` and `regrow`;
- a local socket that is not there, or that the job has bound itself since the archive.

Nothing, until the job has its first archive. After each archive, the *first* change to a thing writes a small record in `JOB/undo`, and syncs it.
So do a process's first eight writes over a file's old bytes. Each later one that reaches other old bytes costs a rename or a link there, and a write that makes a file longer may too. The latter is synced if the job directory is on an own disk and the file on another. To note that a file is being written and has been closed costs two more, as does a rank's sync of it, up to four times a second. Old bytes that the job writes over are copied there first, a MiB at a time, and so is a file that it empties, replaces or deletes.

Other machines may still have the later contents and names in their caches. So before its first rank starts, each machine of a resumed job looks up every path
that was taken back, and drops its cached pages. On FUSE that takes 2.4 s more, and relies on names and attributes being cached for no more than the default of 1 s.

If the file server gives errors, as GlusterFS does after an outage, the change waits for up to five minutes. If a record still cannot be written, the job halts before it makes the change.
