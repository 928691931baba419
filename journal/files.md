# Files

The code is `crates/interpose`. What a user can rely on is in [docs/limits.md](../docs/limits.md).
[Acting on proof](acting-on-proof.md) has since replaced the ways of finding a file again, of claiming and of locking that are described here.

## The problem

At first a restored rank reopened its files by name, cut those open for appending back to their old size, and repeated
everything since its checkpoint. That appends twice to a file that was opened and closed in between, reads its own future
from a file that it updates in place, empties a file that other ranks have since filled, and cannot reopen one that it has renamed.

## Seeing the calls

| Option | Measured | Verdict |
|---|---|---|
| Define `write` and the rest in the preloaded library | saw 0 of the 144 writes that `printf` made | stdio calls the C library's own |
| Syscall user dispatch | 1.16-1.25 us a call, against 0.09 | traps every call, futexes included; fatal while SIGSYS is blocked; needs Linux 5.11 |
| seccomp with SIGSYS | 1.17-1.64 us a call | the filter outlives `exec`, and the handler does not |
| **Rewrite the C library's code in memory** | nothing measurable for a call that is not watched; 0.10-0.17 us more for one that is; 2.4 ms at start-up | chosen |

In glibc 2.36, 436 of 526 `syscall` instructions follow a five-byte `mov` of the call's number, which is just the room for a
jump. For the others a decoder (`iced-x86`) finds instructions that can move. If a call that matters has no room, nothing is
patched, and the user is told. Where possible the `syscall` itself stays put, so that a blocked thread can still be unwound.

One trap: the table of functions has the return from a signal start one byte early, on purpose. Decoding from there found a
call in the wrong place, and every signal handler ended in SIGILL.

## Replay does not touch files

| Option | Why not |
|---|---|
| Roll files back to the checkpoint, from an undo log | other ranks share them, and do not roll back |
| Hold writes until a checkpoint is durable | another rank may be told to read them at once |
| Repeat every operation, as before | see above |
| **Record what is read, and skip what is known to have been done** | chosen |

A checkpoint therefore holds placeholders in place of files, and real files are opened only when replay ends. By then the
rank's own renames and deletions have been followed, so a file that came and went meanwhile need not exist.

Python with numpy, scipy.sparse and h5py makes 4,096 file calls and reads 9.3 MB as it starts. Five copies of that for every
rank would be waste, and its caches differ from one run to the next. So the installation is not recorded. A digest of it was
considered and dropped: a difference that matters shows in what the rank sends or writes, and those have digests already.

## Writes that died in a cache

A write that has returned may still be only in the lost machine's memory.

| Option | Why not |
|---|---|
| Sync every write | a sync took 0.6-1.3 ms here, and a write of 8 KiB 5-6 us |
| Make every write again in replay | another rank may have written over it since |
| Make it again if the place is empty or zero | a guess: another rank may have emptied the file, or written zeroes |
| **Sync before the rank next sends or posts a receive** | chosen: nobody can have acted on a later write, so making it again is safe |

On the path of a message this costs one test of a flag. The receipt of the sync carries a digest of what was written, so a
replay that would write other bytes halts. A write that succeeds has no receipt of its own, so a run of them waits for the loggers once.

Appends, renames and deletions cannot be made twice. Each is announced in a receipt, and a successor that finds no result
looks at what is there. Another rank may have made the very same change, which at first was only warned of.

| Option | Why not |
|---|---|
| Halt whenever the bytes or the name are found | a log that is flushed at every step is in doubt for much of the time |
| Lock the file from announcement to result | the lock dies with the rank, just when it is needed |
| Append a unique token, then write over it | one more round trip, and readers see the token |
| **Each rank writes down its own changes, before and after, in the job directory** | chosen: they are read only in a doubt |

That also showed that a search for `5\n` found the end of another rank's `15\n`. Two ranks that fail together with one copy
between them still cannot tell whose it is, and halt.

Random kills seldom fall between a change
and its result, so one test has the kernel send SIGKILL from inside the call (`tests/programs/ambush.c`).

A machine's own disk is the exception. At first it was synced like any other. With the same disk busy storing checkpoints,
a test that appends 860 lines from each rank then no longer ended in 90 s. Such a sync gains nothing, since the cache survives a
crashed rank and the file does not survive a lost machine. It is now put off until the next checkpoint.

A wrong guess: that the working directory of a checkpoint would still be there. Random kills found a rank that had entered a
temporary directory, been captured, and removed it. The directory is now followed through replay like a file.

## Costs

    mpicc -O2 bench/outside.c -o outside && regrow run -n 1 --machines 5 [--protection off] -- ./outside

Microseconds, two runs. A 32-core virtual machine with ext4, and much other work running (load average about 85), so every
wait for the loggers is slow. Every file was synced as a shared one is. No network file system has been measured.

| | Protected | Not |
|---|---|---|
| `stat` | 1.1-1.6 | 0.6 |
| write 8 KiB | 6-11 | 5-6 |
| write 1 MiB | 880-1150 | 290-370 |
| read 1 MiB, recorded on five machines | 3200-3400 | 200-240 |
| send a byte | 120-160 | 7 |
| write a line, then send a byte | 950-1300 | 7-8 |
| append a line | 620-680 | 0.6 |
| rename | 80-160 | 5 |

With syncs of the machine's own disk put off, at a load average of 220, an append took 160-220 us, and a line before a send
added nothing that could be told from the noise.

## What a model pays

    regrow run -n 4 --machines 5 --checkpoint-every 1h [--protection off] -- ./coast --cells 128 --tides 1 [--history out]

Seconds, three alternating runs, on a shared computer with the files on its own disk. The history is 12 records in three netCDF files.

| | Without history | With | Difference |
|---|---|---|---|
| Protected | 0.66-0.74 | 0.84-0.94 | 0.10-0.28 |
| Not | 0.50 | 0.68-0.75 | 0.18-0.25 |

The guess was that waiting for the loggers before each change would dominate. A timer around that wait, in three more runs, showed
350 checks of the lease, of which 53-56 had to wait, for 3.9-6.0 ms in all: under half a millisecond a record. So nothing was
cut. Buffering writes until their receipts are saved could gain no more than that.

Claims are written only in a job of several ranks. In three runs of the appends and renames of `bench/outside.c`, an append took
32-46 us with one rank and 47-57 us with two, and a rename 35-43 and 56-90 us. With the job directory on a network file system each
claim is also synced. That has not been measured.

A restarted rank waits until 2.5 s after its start before it first changes a file, so that any lease of its predecessor has run
out. Replay runs meanwhile, so the wait shows only when replay is shorter than that, and never in the worst stall. Over 84
failures it is at most 210 s in three weeks, or 0.012% (calculated). The loggers could shorten it, by saying when they last heard
from the predecessor. That would put clocks into sealing, and was not thought worth it.

## Mappings of scratch files

A scratch file's writes make no claims, so nothing showed that the copy which stood in for its mapping had gone stale. Replay
really writes a scratch file, and a checkpoint contains it. So no copy is needed: replay maps the new file from the moment that the
name goes, and a restore maps the file that it has refilled. Only once the last descriptor is closed is the mapping saved as a copy.
