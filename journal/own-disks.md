# One list for all that a job changes on own disks

## The problem

An own disk, such as `/tmp`, does not follow a rank to another computer. Three mechanisms had grown around that: a set of
written files in each rank's memory, a list by which commands told their rank, and an inventory that each restarted rank turned
into a list of files left behind. Nine tests showed a wrong answer with code 0 between them. A rank that had not been restarted
was not checked. A removal, a store through a mapping and a newcomer's file were not seen. And a file that only the user would
look for was lost in silence if a script or an ended rank had made it.

## The rule

Every process lists a name before it changes it. A name is lost to a group of ranks if they last changed it on another computer,
or another group did on this one. A call that depends on a lost name halts the job, and what is still lost at the end is a doubt.
No process remembers anything that the lists do not have, so ranks, commands, scripts and the daemon share one reader.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| When is a lost file reported? | At its use, or at the end | A halt at the move, as before for a rank's own files, ends a three-week job for a scratch file that it would have replaced |
| Who looks at the end? | The daemon, before it reports a rank's exit | The rank cannot: its script may yet delete the file, and a rank that has ended has no process. The console cannot: the exit code is decided by consensus, and no console need be there |
| Who says where a rank is? | The daemon, beside the start | The rank learnt its group from a receipt, which a script that starts afresh does not have |
| Who consults the lists? | Every rank, once any has been restarted. A group that is whole and alone on a computer reads them once | Only restarted ranks, which missed a neighbour's move. Always, which would cost round trips to the file server for each file that Python imports from a local disk |
| A copy with the same bytes on the new computer | Is lost all the same | Digests and adoption took a third of the old code, and helped only a resume that permutes the hosts |
| The same computer after a reboot | Has its files, if they were born when the lists say | Going by the name alone would take a file that a prologue had staged anew on a tmpfs |
| Writing over another group's file | Halts. Appending or deleting leaves a doubt at once | Letting it pass until the end: the owner may have the file open, or may have ended |

## What does not fit the rule

- **The computer that serves the job directory** sees the shared file system as an own disk, and nothing tells how much of it is
  exported. Taking the whole device for shared let a newcomer read `/tmp` there. Now a name counts as shared only if it has the job
  directory's mount and first directory. That still let ranks which met there take each other's `/home/scratch/f`. So each
  computer writes down its mounts in that directory, and a name that is on an own disk of either group's home is not shared.
- **A copy of the job directory** lacks other computers' lists. So a rank still remembers one file that a move would leave behind,
  and those that it has written since its checkpoint, and halts if it arrives where their list is missing.
- **`rm`, `mv` and `cp` examine a name before they delete or replace it.** They are shown an empty file in its place, which stays
  lost until it has been replaced. gfortran's `open` examines the name too, and nothing tells that from an `inquire`, so it halts.

## What went wrong

The first version crashed every command of a restarted rank. It asked for the boot id at each call, and closing that file is a call
too, which came before the answer was stored.

An independent tester then got a missing file and code 0 in five more ways:

| How | Now |
|---|---|
| The disk was cleared between a stop and a resume on the same computer | An arriving rank looks for what earlier legs left there. Not on loopback, where users take finished output from such disks |
| A job began or went on with loopback addresses, which kept or read no lists | Every protected job keeps them, and every resumed one reads them |
| A job began on the server of its directory alone, and listed nothing beside that | It does, unless it is on loopback |
| `rmdir` removed a directory whose files were lost, and they counted as deleted | It halts |
| A directory's rename was listed, and failed because the target was not empty | It is not listed |

The aim was 450 lines in place of 1,239. The code in the rank's library is about 600, and the lists and the daemon's part add as many.

## The attributes of directories

A change to the mode, owner or times of a directory or a link was not listed, so a moved rank missed it, with exit code 0. It is now listed as a *mark*: digests of the attribute and of its value.
A look at that name's status leaves a doubt if a mark from another disk, or from another group, differs from the group's own on this one.
So does any use of a name below a directory with a lost mode, if that or its first denied its owner a right, since the call might have ended otherwise.

| Rejected | Why |
|---|---|
| List the directory as written | All below it would be lost, which halts every job that unpacks its input with `tar` |
| Halt | A wrapper's `test -d` is such a look, and cannot be told from one that matters |
| Let any new mark replace a lost one | Two groups that share a computer, or the halves of one that is parted, would hide each other's changes. So values are compared |
| Never doubt `tar`, `cp` or `chmod` | `cp -a` and `chmod +x` pass on what they see. An exemption for a wrapper that unpacks again proved needless: one that has changed files is restored, and never starts afresh |

A directory was also made again with the mode that `mkdir` had asked for, less the umask of whichever process needed it. The lists now have the mode that it got.

## Still open

The times that the kernel gives a directory as names come and go are no marks. A directory that is made again has those of that moment.

The lists only grow. A command of a restarted rank that touches an own disk reads its group's lists once, so a job that makes
millions of files there slows its commands down.

## The rules in full

As of 0.3.0. [The manual](../docs/files.md) has the short form.

An *own disk* is one that only one computer has, such as `/tmp` or `/dev/shm`. Not all its files follow a rank to another computer, so a warning names the first that the job leaves there.
Temporary files that are deleted again, Python's caches and the marks of OpenMP's runtimes do no harm, nor does a file that the job only reads. Directories are made again, and a `mkdir` succeeds once for the ranks of each first computer, wherever they are.

In a job of several hosts, **a file follows its rank** if no other rank has ever changed it, as with a log for each rank. Checkpoints hold up to 32 MiB in 1,024 such files for each rank, smallest first.
What the rank's wrapper or commands write follows from the next checkpoint on, unless one of them is still running then. A file is never put in the place of one that the new computer had before the job.
If you change such a file, that follows from the next checkpoint on too. Until then your change goes with that disk, and if the rank has met it the file is lost.
A rank is shown the inode number that it has seen at a path before, on whichever computer. Its wrapper and its commands see the real one.
Several files in one directory may come back in another order, so to list that halts the job, except in `ls`, `sh` and `bash`. A script counts only if it is started as in `bash wrapper`.

Ranks that come to share a computer may want one name for their new files. The second file is then kept as `NAME.regrow-NUMBER`, and its ranks reach it by the plain name. If it is still there at the end, that leaves a doubt.

After a move, all other files that the ranks of the old computer left there are *lost*. The moved ranks may also meet a new neighbour's file: in a listing, in a race to create it, or if it was there before the job.

| The job | If the file is lost | If it is the new neighbours' |
|---|---|---|
| reads, examines, lists or renames it | halts | halts |
| writes or replaces it | goes on | halts |
| appends to it or deletes it | goes on | goes on, with a doubt |
| had it open for writing only, as a log | goes on in a new file | as for writing or appending |
| ends, and has neither replaced nor deleted it | exits with 1, and names it | |

- Fortran opens a file for reading and writing by default. If it has been written, it halts the job when it is next used. If not, an identical copy on the new computer will do. gfortran also examines a name before it replaces it.
- A directory that is made again has its first mode, and new times. If the job had set its mode, owner, times or extended attributes, or a link's, to examine or list it leaves a doubt, until the same has been set again. Files below it are affected only if one of its modes denied its owner a right.
- A job that is resumed on the same computers finds its files, also after a reboot. One that has been cleared away meanwhile is lost, unless the job runs without hosts.
- If a job without hosts is resumed on another computer, each file that it has written and that you have not taken along is lost.
- Where each machine has a copy of the job directory, any move that leaves a file behind halts the job.
