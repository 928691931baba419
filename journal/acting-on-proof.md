# A successor acts on files only on proof

The code is `crates/interpose/src/files`, and [docs/limits.md](../docs/files.md#the-rule-for-files) states the rule. This entry replaces what
[Files](files.md) says of finding files again, of claims and of locks.

## The problem

An independent review got nine wrong answers with exit code 0, each from one killed rank. In each, recovery had guessed: that a file of the same
size was the same file, that a lock which had only been tried guarded nothing, that a nameless file was private, that a name ending in `.py` was
software, or that nobody could have seen a write before the rank's next message.

## Which file is it?

| Option | Verdict |
|---|---|
| The path, checked by size | the defect |
| `open_by_handle_at` | needs privilege |
| Log every rename, and follow them | misses `mv` in a child, and needs weeks of history |
| **Compare file handles, and search outwards from the last path** | chosen. The working directory is one more file in the table |

The price is that a file system which numbers inodes anew on each client now halts the job, where the size used to let it pass.

## Was the change made, and has anybody answered it?

These options were weighed by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Compare the bytes with those before and after | a flag that another rank has lowered again looks as if it had never been raised. Reading before each write also makes NFS write back whole pages, with stale copies of other ranks' bytes |
| The file's time of change | ranks that write different parts of one file change it too |
| Claims ordered by calendars, as appends had | an allowance of 5 s for skew would halt the usual parallel output, in which one rank fills a file and all then write over it |
| Logical clocks on messages | they show that one change came before another, and not that it did not |
| **Claims ordered by the length of a shared file** | writing never shortens a file, so its length is a clock that needs no lock, on any file system |

A successor holds back the last run's writes until it needs a new receipt. It then knows all that its predecessor can have written, and reads the logs once.

## Locks

Halting whenever another rank had had a turn would have been little code. But a survivor that expected a lock to be taken would already have seen it
free. So locks are written down and outlive the process, and SQLite and MPI-IO's atomic mode now survive failures.

**A rank polls for a lock.** While it waited in the kernel it could not be captured, and the holder might be waiting for that capture. Nor does the kernel
know of a lock whose holder is recovering. So the rank tries without waiting, and pauses between tries for 50 µs at first and 4 ms at most. A failed try is a miss, as with
`MPI_Test`, so a long wait costs one receipt. The price is up to 4 ms for each handover, and no queue among the waiters. Two things that the kernel did had to be done again:
every 64 tries a rank looks for a deadlock in the job directory, and signals that would have interrupted the wait are let in only during a pause, where they give `EINTR`.

## Offsets

Replay touches no file, so a rank keeps each file's offset in its table. But a child that inherits the descriptor, or a signal handler, can move the kernel's
offset unseen, and a successor would then read or write in the wrong place. A receipt for the offset before every call would have ended runs of writes, which share one.
So `follow_offset` asks the kernel before each call that uses the offset, which costs an `lseek`, and makes a receipt only if the answer differs from the table.
It syncs the file first, since replay will not write again whatever moved the offset.

## `O_DIRECT`

Regrow reads and writes through buffers of its own, which are not aligned as that flag demands. Rather than align every one, it clears the flag in the kernel
after `open` and in `F_SETFL`, and keeps it in the table, where `F_GETFL` finds it. A program may use the flag to see other machines' writes, so on a shared file
system the file's cached pages are dropped before each read. The price is that such files pass through the page cache, and that a call with a misaligned buffer succeeds.

## Children's claims

Children claimed by path, once and beforehand. So a write through a descriptor that was inherited, or opened earlier, was in no log.

| Option | Verdict |
|---|---|
| Claim every file that a child has open for writing, for its whole life | halts ordinary programs: all ranks write one file, and one of them calls `system` or keeps a `popen` |
| The same, dropped afterwards if the file's time of change has stood still | the other ranks' writes move it |
| Count the child's writes in `/proc/PID/io` | says nothing until the child has ended, nor of mappings and truncations |
| Begin and end a claim at each write | three syncs on a file server for each `write` |
| **Claim before a change, and end that at the thread's next `close`. Claim whole files, for as long as the child or its descendants live, only where changes may pass unseen** | chosen. A sequence of writes takes one claim, and scattered ones at most 33 |

A program counts as unwatched if its own code has a `syscall` instruction that may write. Libraries are not searched, since that would take long at every start.
One wrong guess was that Regrow's own calls in a child bypass the C library. Its `close` does not, and ended each claim as soon as it was made.

`tests/random-files --children --seed 1 --programs 3000 --batch 50` at 4dee31c ran 3,039 programs with 449 kills, and no wrong answer. Of 66 jobs ordered by
messages, 38 were right and 21 halted because a rank died with its own child. The other 7 halted for memory shared with a child, and count as failures. The
cause was a read-only shared mapping of a deleted file. That no longer counts, since a child that makes it writable now claims everything. Earlier runs had found that a program with a thousand
descriptors lost its stdout to a child's board, and that calls which failed with `EBADF` were claimed.

## What it costs

`bench/outside.c` with one rank, on a quiet computer's own disk, in microseconds. Three runs of each, by turns.

| | 7d0a127 | a484cd6 |
|---|---|---|
| write 8 KiB | 6.2-6.8 | 7.6-7.8 |
| write a line, then send | 33-42 | 97-110 |
| append a line | 43-56 | 67-69 |
| rename | 59-66 | 102-104 |

One rank wrote no claims before. On GlusterFS over a 2 ms round trip, the audit's program that does little but change files was 2.8 times slower (one short run, at ad750e6).
The aim of less code was missed: `crates/interpose` grew from 5,957 lines to about 9,300, with the calls that used to be refused, locks, mappings and kept code.

## What the tests and reviews found

`tests/random-files --seed 1000 --programs 100000 --jobs 32` at 2c24a82 ran 100,358 programs with 4,426 kills in 682 s, with no wrong answer. All 563 jobs
that order their use of files by messages were right. Of 281 that race through files, 5 halted; of 281 that delete or change files under other ranks, 166 did.
Before that it had found a lock that a mapping keeps after `close`, directories that a rank removes while it has them open, lost extended attributes, and
a scratch file made again on another file system.

**That was far from enough.** A review that read the code then got wrong files in nine ways, and a second review in five more. Nearly all involved what
the random programs lack: children, mappings of files that change, resuming, and two ranks in doubt at once. Those that remain are listed.
The pattern is that claims are made by path, in children, and so every write that does not pass a path is a hole. [Children now claim more](#childrens-claims).

Another 100,000 at e69fedb, on an overloaded computer, gave no wrong answer, but three ordered jobs failed. Seeds 1720 and 1998 halted, and did so every time.
In both, a directory above an open file had been moved, and a symbolic link had taken its name. The search began beyond that link and went up by the path's
text, so it stopped at the link. It now also begins above the first link. Seed 1258 [was slow](random-file-programs.md#a-job-that-seemed-to-hang).

Wrong guesses:

- That placeholders could be `/dev/null`. A `chmod` that reached one, in a test run as root, changed the machine's own. They are now files in memory.
- That opening a file anew makes a network file system ask its server. GlusterFS answers sizes from its cache until the file is synced, so the clock stood still for a second.
- That the offset after an append says where the bytes landed. With four machines on GlusterFS it was wrong in 221 of 400 writes.
- That a rank may wait for a lock inside the kernel. It could not be captured there, so `regrow stop` deadlocked.
- That a call fails if its directory was missing a moment before. A rank that polled with `unlink` claimed a name in no directory, and then removed a file whose
  creator was in doubt and made it again. A test found this once it stopped the creator within its call. Claiming the name in every directory still missed a
  directory that was replaced in between. So the call is now made through a descriptor of the directory that was claimed, and a rank looks again if the path leads to another.
- That a child which cannot be watched needs claims only on the descriptors that it inherits. It can open any file, so it now claims everything. That is less code,
  and the price is a halt when a rank fails with a change in doubt while such a child lives.
- That equal bytes prove a mapping unchanged, and that emptying an empty file is harmless.

## On GlusterFS, with a client for each machine

`tests/gluster --trials 3` ran four ranks on one overloaded computer, with GlusterFS 10.3 and its default caches. Each job lost eight ranks, or two
machines, or crashed and was resumed. None of its 84 jobs under Regrow left a wrong file. Eight halted, all of them with a deleted file open.

- **Under plain MPICH, appends that messages order land out of order** (5 runs of 5), since clients write behind. Regrow syncs each, and so keeps the order.
- Claiming only an append's bounds is right. With the offset claimed again instead, 2 of 4 jobs that raced to append the same line left a wrong file.
- But all 3 such jobs then halted, within 7 kills in all. A successor now adds up the appends whose bounds lie within the bytes that it examines. If they fill
  those, its own was not made. Of 23 jobs 16 then outlasted their eight kills, and 7 halted. A halt remains when a rival's line may lie on either side of the rank's own announcement.
- A rename that does nothing needs the file to have been read, or looked up twice, under its true name. With two clients and no Regrow that happened in 3 of 10 cases, and in none
  of the same 10 after the lookups that [a resume makes](undoing-files.md#other-machines-caches).
  Without those lookups 3 of 10 resumed jobs of the program `own` failed, all in one run, so timing matters. With them all 13 were right.

The random programs, on one client, found two ways to fail with no fault at all. Both come from what GlusterFS refuses for an open file that has lost its name.

- `fstatfs` says that it is stale. The first write to it after an archive took that for an outage, and waited. The top of the file system is now asked instead.
- It cannot be opened again, so a checkpoint could not read a scratch file that was open only for writing, and halted. Such a file is now made anew when its name goes, as in replay.

Only about 30 small random jobs have run there, and one took 7 minutes. With cached attributes, `fstat` gave other link counts than in the reference run, so that cache is off for them.

## Names and children, as built

A call on a name is made through a descriptor of the directory in which the name was claimed, whatever its path leads to by then.

A child claims its changes likewise, before it makes them. If it maps a file that it may write, the whole file is claimed until it and all its descendants
have ended. If it is [unwatched](../docs/scripts.md#unwatched-programs), *everything* is claimed for that long.
Another rank that fails meanwhile with any change in doubt halts the job, as if the child had made that change too.

A rank keeps 1 MiB or ten minutes of claims, whichever is more, and as much again from before.

## The rules in full

As of 0.3.0. [The manual](../docs/files.md) has the short form.

A rank knows a file by the identity that the file system gives it, and never by its name or size. That identity must be the same on every machine.
Where it is not, as on sshfs without `use_ino`, a rank that moves halts the job when it next uses a file that it had open.

The job halts if a rank fails that:

- has mapped a file shared and writable. See mappings;
- has a file open that another process has deleted, replaced with anything but an identical copy, or moved so far that a search of 10 s does not find it. The halt comes when the rank next uses the file. On a local disk, a checkpoint keeps an input of up to 64 MiB that you have deleted or replaced, if nobody has it open for writing;
- has deleted a file that it keeps open, if that is over 64 MiB, if another process has it open too, or if it is on a file server and the rank had communicated since creating it. This halt also comes at the next use, and never on NFS;
- is changing a file that another rank watches and answers in, with no message or lock between them, unless the claims show whose change came last;
- is changing or has locked a shared file, and has only a copy of the job directory, unless all its writes had arrived;
- opens a file under `/usr`, `/lib` or `/bin` that has been modified since its last checkpoint.

If any rank changes a file under `/etc`, `/usr` or `/lib`, there is a warning, and every later failure halts the job.

A few calls could reach files unseen, so they fail with a warning: `io_uring`, `io_setup`, `ioctl` on a file (but see Lustre), `F_SETLEASE`, `F_NOTIFY`, `openat2` with flags in `resolve`, `open_by_handle_at`, the `*xattrat` calls,
and opening a file through another process's directory in `/proc`. Most programs then find another way, as on older kernels. On shared file systems other than NFS, `O_DIRECT` only drops the file's cached pages before each read.
