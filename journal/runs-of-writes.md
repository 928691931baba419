# Paying once for a run of writes

## The problem

Under `bench/files`, classic netCDF took 18 times MPICH's time, direct-access units 26, interleaved rows in a shared file 35, and large inputs 11 to 41 (one run each, on three busy cores).
`strace` showed a round trip to the loggers before nearly every write, for two reasons. The write followed a read, whose bytes were a receipt. Or it did not extend its file, and so needed its digest saved first.
Around each write were also 20 system calls of Regrow's own.

## Reads

Only the chosen options were built. The others were weighed by reasoning.

| Option | Verdict |
|---|---|
| Hold writes back, and answer reads from them | the last write stays unmade while the program computes, and a full disk cannot be reported |
| Predict a read from the run's own writes | a model that gathers each variable ends the run between netCDF's fill and its data |
| Forecast that a block equals the last | a successor cannot tell whether that held, once its predecessor has written there |
| **Record a window of up to 2 MiB, and give no receipt to a read that finds what it holds** | chosen. Fill values and the end of a file take a few bytes |
| Keep only a digest of any large file, as of a write-protected one | a job would halt that now survives the rewriting of its input |
| Copy a file when the job is about to change it | misses outsiders, and needs hooks in children and scripts |
| **Keep large reads in the job directory, under their digests** | chosen. Ranks that read the same share one copy, and hard links count its users |

The first read of a piece now costs a write. Reads of under 64 KiB that jump about still go to the loggers.

## Writes

The digest of an overwrite needs to last only as long as the write does. On a computer's own disk it now goes in a file beside the claims, unsynced. On a file server it still goes to the loggers,
since a sync would cost more. Those report large blocks, so netCDF makes few such writes there.

Once a job has an archive, each write that lengthened a file renamed a mark. Counting a quarter ahead after 32 writes, up to 1 MiB, left under 60 renames for 1,000 writes. That was taken out again: an independent review showed that a resume then cut off 289 KB which an outsider had appended.
Reads, writes and seeks no longer lift the program's limits, and the inventory of own disks is consulted once for each claim.

## Figures

`bench/files build --turns 1`, three times by turns, on a quiet 32-core virtual machine's own disk. Seconds: MPICH's are the medians beside the later build. That build has other changes too.

| Row | MPICH | Synced | 3b4d09e4 | 517a770d |
|---|--:|--:|--:|--:|
| `netcdf-classic` | 0.18 | 0.27 | 2.26-2.78 | 0.51-0.65 |
| `direct`, which shows the digests alone | 0.10 | 0.54 | 1.32-1.98 | 0.26-0.33 |
| `shared`, likewise | 0.09 | 0.15 | 1.30-1.69 | 0.23-0.25 |
| `input`, which shows kept reads alone | 0.09 | 0.08 | 0.79-1.00 | 0.14 |
| `input-small` | 0.02 | 0.03 | 0.57-0.78 | 0.42-0.48 |
| `netcdf-4` | 0.15 | 0.21 | 0.18-0.24 | 0.17-0.27 |
| `netcdf-4-small` | 0.13 | 0.38 | 0.69-0.91 | 0.46-0.50 |
| `netcdf-classic-small` | 0.02 | 0.31 | 0.36-0.41 | 0.39-0.45 |
| `hdf5` | 0.07 | 0.14 | 0.08-0.10 | 0.15-0.19 |
| `append` | 0.45 | 0.49 | 0.74-1.30 | 0.87-1.22 |
| `stdio-line` | 0.007 | 0.35 | 0.17-0.20 | 0.20-0.22 |

The loss in `hdf5` is not explained. Nine more turns on a busy computer did not show it: 0.17 before and 0.16 after.

A small record still has its round trips to the loggers, and so has each append.

## The calls around a block

Classic netCDF makes 120,000 calls for 100 MB, and `perf` showed that Regrow added three to each. For a record of 5 MB the program makes 6,100, and the rank made 24,900. It now makes 14,600.

| Change | Calls saved |
|---|--:|
| A rank that has never had a child does not ask for its process id | 6,100 |
| The lease's handler stays until the C library sets its own, and a timer's thread is known without asking | 2,400 |
| After 32 writes, a run stores its progress and its digests through mappings | 1,800 |

By turns on three cores of an overloaded computer, `netcdf-classic` went from 0.57 s to 0.48, `direct` from 0.29 to 0.23, and `shared` from 0.25 to 0.18 (medians of three; the worst were 0.59 and 0.54, 0.31 and 0.29, 0.37 and 0.18).
MPICH's own times were twice those of the quiet computer, so no ratio is given. Classic netCDF probably still misses its aim of 1.5.

| Not taken | Why |
|---|---|
| Leave the lease's timer running between writes | its signal would leave a frame on the program's stack, at a moment that replay does not repeat |
| Restartable sequences in place of the timer | the kernel does not see that its virtual machine was paused |
| Trust the offset, and not ask the kernel | 3,700 calls, but each way of moving it unseen that was overlooked would be a wrong file |
| Save fewer registers | `xsave` and `xrstor` take 190 ns, and 154 without those of the x87 |
| Do not read ahead over other ranks' slabs | a file for each 100 KB cost more: 0.28 s against 0.17 on three ranks (medians of seven, overloaded) |

## The shared clock

Every change advanced `claims/clock`, with a sync. Safety needs only the two readings. The advance keeps a change that was finished earlier from passing for a rival.

| Option | Verdict |
|---|---|
| Calendars, with logical clocks on messages | a race within the skew would give a wrong file |
| A daemon that hands out ticks | every change would wait for a failed machine |
| A clock for each file | locks, mappings and unwatched children compare changes to different files |
| No claims while a rank has a file to itself | whoever reads claims would first have to recall them from a rank that may be computing |
| Leave the ending claim unsynced | it saves one request, but another rank's recovery may wait 30 s for the cache |
| **The first rank to change a thing owns it, and only others advance the clock, before and after** | chosen |

So a run in a shared file costs one more synced write than before. Taking a lock, mapping a file, a checkpoint with either, and the first change to a file that the rank did not make also advance the clock.

One use of ticks needs the opposite: a change to a directory by the job excuses its new time. Within a tick that now goes by calendars, with [no allowance for their skew](bugs/calendar-ahead-excuses-a-change.md).

These are the requests of `bench/programs/files/requests.c` on NFS 4.2, which `bench/files --requests` runs. MPICH has one machine there, and took 8 for a replaced file with three.

| | MPICH | Before | After | Aim |
|---|--:|--:|--:|--:|
| A flushed line, for each rank | 0 | 8.1 | 6.2 | 3 |
| A replaced file, for each rank | 4 | 42 | 29 | 12 |
| The start, for each machine | 3 | 459 | 332; 464 on an overloaded computer, with three more libraries | 100 |

A flushed line cannot come to three this way: its bytes, the file's length, two claims and two readings are six. The order would have to come from somewhere other than the file server.

At the start, the loader's search cost a dozen requests for each path that it tried in vain. Those are now written down together. What is left is mostly the reading of kept programs and libraries, and the lookups of their long paths.
A trace of one machine's 450 requests, the mount's included, showed about 80 for the directories in those paths, 50 for pins, and 48 for reading an unstripped `libmpi`. The launcher's pins are now read as one file.
With the directories joined into one name as well, 344 were left. That was taken out again: tools look for a library's own path in `/proc/PID/maps`, and 71 tests showed that ours do too.
The launcher does not pin `/etc/ld.so.cache`, which would save about 40 more, because a login host may lack libraries that the others have.

## One write of the clock for many ranks

Ranks that share a file, or that each lock one as netCDF-4 does, still all advanced the clock. But a rank needs only that the time has moved on since its reading, whoever moves it.

| Option | Verdict |
|---|---|
| Sleep for a time that depends on the rank, and look again | ranks that take turns would each sleep in vain |
| No advance for a lock | a change by the job that came before the lock would excuse an outsider's |
| **16 ranks write at once. The next 240 first read twice more, and the others four times** | chosen. Readings take longer just when many ranks are at it |

With 48 ranks on three clients of NFS 4.2, `plain shared 5 1000` wrote the clock 500 times before and 113 after (one run each, counted by the kernel's `nfs_initiate_write`). It was not tried on more ranks.
A rank that nobody else serves still writes it, so the aim of no such file is missed.

Two more ways to save requests were weighed, and not built. To reuse the reading that ended one change for the next saves one or two of a replaced file's 29, and the second would halt more of the programs that take turns through files.
To run every machine from copies in its own store would save some 200 at the start, but [a store is a worse place for code](kept-code.md).
The launcher now keeps `/etc/ld.so.cache` without pinning it. A trace had shown a machine waiting 2 s for another's copy, and then making two of its own. No fall in requests was shown: they vary with the load, from 344 before to 400 after on a much busier computer.

## Blocks that are read back

A wrong guess: that a file server's large blocks make classic netCDF cheap. It reads its first block again for each record, and its last twice. With blocks of 1 MiB, `strace` showed
1 MiB going to the loggers for each record, and 2.7 MB to `JOB/reads`. The row `netcdf-classic-blocks` now has such blocks on any disk.

| Option | Verdict |
|---|---|
| Keep the first block in `JOB/reads` too | a synced MiB for each record |
| Hold a copy of the latest writes | another pass over all output, and a large record pushes the header out |
| **Hold what has been read of a file that is also written, and apply the writes to that** | chosen. It copies only what would have been recorded |

That held 32 blocks. NEMO defines each variable just before it writes it, and netCDF then moves all earlier data, backwards, 8 KiB at a time. Two changes each serve one size of file:
what is held is now 12 MiB of pages, and reads that go backwards get a window in `JOB/reads`, as those that go forwards have. Neither is trusted, since the file is still read and compared.

| Receipts that a machine sent, once each | eabd8d7e | After | Mostly by |
|---|--:|--:|---|
| 40 variables, 3 MB | 233 MB | 8 MB | pages |
| 20 variables, 30 MB | 1,157 MB | 22 MB | windows |

Each block that is moved still waits for the loggers once, so the time stays far above MPICH's.

With blocks of 8 KiB the cost is in the calls. The profile is flat: Regrow takes about 1.6 µs of each in user space, of which saving the registers is the largest part, at a fifth.

## Carrying what a file call has found

The send after a look at a file, or after a finished change, waited for the loggers. Such a receipt is like a clock's, so those of up to 1 KiB were [carried](carrying.md), in fe667924. **That was undone.**
A change still waits until all receipts are safe, those that its rank has been passed included. So if the end of a change is lost, no other change depends on it, and the successor settles its doubt as it always has.

The announcement of a change, a lock, and anything of a child's are not carried. Nor is an incarnation's first finding, since its daemon must see that.

Milliseconds in three runs by turns, on a quiet 32-core virtual machine. The later build has other changes too.

| Row | Mostly shows | MPICH | b089a400 | 1614afc6 |
|---|---|--:|--:|--:|
| `netcdf-classic-blocks` | blocks that are read back | 119 | 201-502 | 172-180 |
| `input-protected` | carrying | 29 | 243-325 | 175-246 |
| `input-small` | carrying | 29 | 366-471 | 280-396 |
| `slabs-read`, on four ranks | carrying | 34 | 89-234 | 83-97 |
| `stdio-line` | carrying | 6 | 152-172 | 174-212 |
| `append-line` | carrying | 6 | 142-175 | 154-199 |
| `netcdf-classic` | | 188 | 429-592 | 434-594 |

A wrong guess: that carrying would halve the cost of a small record. It gained nothing there, and `stdio-line` lost a quarter, which is not explained.
So it gained a fifth on small inputs and nothing on output, and let messages depend on unsaved receipts of files. That was not worth the guarantee.

## An input that is opened again and again

The aim was twice MPICH's time, which is 30 µs for an `open`, an `fstat`, a read and a barrier. **It is missed, and nothing was changed.** The barrier waits for the receipts of those calls, and one round trip to the loggers takes longer than that.
`strace` also shows some 45 system calls around the program's four, so the carrying above could gain only a fifth.

A forecast that a file is as it was last time would need no receipt. But a successor must then give the old answers for exactly as long as its predecessor's messages depend on them, and the file's own beyond that.
One call too many is a stale input with exit code 0, so it was not built.

## The rules in full

As of 0.3.0. [The manual](../docs/files.md) has the short form.

What a rank reads is kept until a later checkpoint:

| The rank reads | What is kept |
|---|---|
| a file of 1 MiB or more, in order, forwards or backwards, or in pieces of 64 KiB or more | its bytes, in `JOB/reads`, once for all ranks that read it alike. That needs a shared job directory with 1 GiB free, and 256 MiB more for each rank. In a quota, allow up to 1 GiB for each rank and each of two checkpoints |
| a write-protected file of that size, if there is no more room | only a digest. Replay reads the file again, and halts the job if it has changed |
| a block that it has lately read of a file which it writes, as classic netCDF does with its header, and with all its data after `nc_redef` | only a digest. The rank holds up to 12 MiB of such blocks |
| anything else, or more than that | its bytes, in the memory of five machines. A 32nd of the log's budget, or at least 32 MiB if memory allows, brings a checkpoint on |

A rank that has written to a shared file system syncs before it next sends, receives or waits, and an append is synced at once. **So a log that is flushed in every step costs a sync in every step.** Until it syncs, a rank holds a copy of its writes, of 64 MiB at most.

A *run* of writes lasts until the rank communicates, closes the file or makes any other change. Each run, each append and each other change waits for the loggers once, and so does the next send.
On a file server, so does each write that does not continue at the end of its file.
Each also writes two claims in the job directory, which are two more syncs on a file server. Changing what another rank changed first takes two more, and taking a lock or mapping a file takes one. Those are of one file that all ranks read. Ranks that keep to their own files advance it about once in 30 changes of rank 0's. In a job of over 16 ranks, most first look whether another's write has served them too.
