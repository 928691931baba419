# One rule for NFS

## The problem

An independent test on Linux's own NFS server found twenty ways to a stale or erased byte, most with exit code 0. An earlier fix had dropped a restarted rank's pages before its first read.
That missed names, lengths, mappings, children, writes, survivors, resumes and consoles.

## The decision

**Nothing that a job or Regrow relies on rests in a client's cache,** whether or not a rank has moved. `crates/nfs` has the rule.

- Each regular file gets `O_DIRECT`, for reads too. Only large inputs that are protected against writing stay cached, and so do nameless scratch files.
- Before a path is used, the server is asked about each of its parts, from the top. Before a length is used, it is asked about the file.
- In `undo`, `job` and `cli`, clippy refuses the functions of `std::fs` that go round this. It does not cover raw system calls.

With `--protection off` the rule binds MPI-IO and Regrow's own files.

## What else was tried

On Linux 6.1, in `tests/emulated`:

| Option | Result |
|---|---|
| Refresh only after a move | Survivors go stale too, once a new neighbour has the file open |
| `fadvise` | Keeps mapped pages. A turn from cached to direct reading unmaps them, so a mapping is preceded by that |
| `O_DSYNC` | Writes are exact, but reads stay stale, and `F_SETFL` cannot set it |
| Refresh only a name's directory | Misses a directory that was renamed |
| Lock and unlock | Drops every page, but NFS 3 keeps a lost machine's lock |
| `O_DIRECT` with `RWF_APPEND`, since the kernel refuses it beside `O_APPEND` | **Lost 35 of 180 lines** of three ranks on one machine, as an independent test found. A direct write takes only a shared lock. Appends go through the cache, with `O_DSYNC` |
| A direct write beside a neighbour's writable mapping | **Lost 122 of 200 bytes**, as the same test found. The mapped page was written back over them. Such a file is now written through that machine's cache. An empty file in `/dev/shm` marks it, and is not removed |

## What remains

- Stores through a mapping, and plain writes by unwatched programs, send whole pages.
- On NFS 3, two changes of a directory within one tick of the server's clock hid a name in 50 of 400 tries. `lookupcache=none` cured that.
- Asking about each directory only once between two messages would be cheaper. It was not tried, since a rank can also learn of a name through a lock, a file or a child.
- One run of `lost-lock` had ended with a needless doubt. [A claim that ended before its write was stored](bugs/own-write-is-taken-for-an-outsiders.md) gives that symptom, but that run was never reproduced.

## Cost

Requests to an NFS 4.2 server, by `tests/emulated/run build costs`, once each. Each file has 4 MiB.

| One rank | 917f4ba3 | With the rule |
|---|--:|--:|
| `fprintf` | 24 | 531 |
| `fgets`, from a writable file | 22 | 540 |
| Fortran, unformatted | 28 | 76 |
| classic netCDF | 33 | 2,180 |
| netCDF-4 | 32 | 101 |
| Python imports 100 modules, three directories deep | 394 | 2,521 |

In an independent test in the emulator, 2,000 flushed records of 80 bytes took 72 s in place of 1.3 s. No cheaper form was found that is as right:

| Option | Result |
|---|---|
| No receipt for a write that extends its file | 39 s against 34 s, once each on a loaded computer, so it was dropped. `dd oflag=direct` took 22 to 24 s for the same writes |
| Such writes through the cache | Not built. The client would widen the last page over a neighbour's bytes |
| Gathering them in the rank | Not built. A rank that flushes a sign and then computes would hide it for as long |

### Within three times MPICH's requests

**That aim is missed for classic netCDF and for Python.** The case `costs` now counts MPICH's too, once each.

| | MPICH, synced | eabd8d7e | After |
|---|--:|--:|--:|
| classic netCDF | 135 | 2,181 | 2,165 |
| the same, if the program asks for blocks of 1 MiB | 440 | | 73 |
| netCDF-4 | 140 | 121 | 103 |
| 100 Python modules | 390 | 3,053 | 2,523 |

The gain is all in `STATFS`. A process remembered one kind of file system for each of 32 classes of devices, and the mount had come to share its class with another. There are now 512.

A wrong guess: that netCDF takes the block size which NFS reports. Debian's reads and writes 8 KiB at a time there too, and does so twice, to fill and to write. So the 2,100 requests are the program's own calls.

| Option | Verdict |
|---|---|
| Answer from the window a read that needs no receipt, as a successor does | would about halve them, which is still eight times MPICH's. A program that sleeps, and then reads another's answer, would get an old one |
| Gather writes in the rank as well | might reach the aim. It is a second write-back cache, which every call, child, handler, capture and exit must flush, and a crash would lose writes that had returned |
| Give netCDF a larger block from outside | it has no setting for that, and replacing `nc_create` reaches no static library. The manual gives the argument |
| Ask about a directory only once for several calls | Python walks five paths of four parts for each module, which is 19 of its 25 requests. But each answer may be the sign that a directory has been renamed, so the next walk could be stale |
| Do not ask about directories that the job may not write | would serve a site's Python. It trusts a cache for what others change, and a moved rank could see older names than it had |

On a local disk each part of a path is still looked at, to learn whether it is on NFS. These are the seconds of one rank on an idle AMD EPYC, in three alternating runs. The later commit has other fixes too.

| | 917f4ba3 | 0b0f7f35 |
|---|--:|--:|
| 256 MB by `fprintf` | 0.88 to 1.42 | 0.88 to 1.10 |
| the same by `fgets` | 0.70 to 1.26 | 0.75 to 0.77 |
| 3,000 flushed appends | 0.27 to 0.28 | 0.26 to 0.28 |
| 100,000 times `stat`, six deep | 0.57 to 0.59 | 1.66 to 1.86 |
| ten Python children that import four packages | 6.2 to 6.7 | 7.2 to 7.7 |

## Whole jobs

These ran once each in the emulated computer, on a heavily loaded host, and passed.

| Command | Build |
|---|---|
| `tests/emulated/run build coast-packed@4.2` | 02a887d3 |
| `audit/frozen/check build --seed 471001 files-on-nfs3` | 02a887d3 |
| `audit/frozen/check build --seed 472001 {files,frames}-on-nfs{3,4}` | with fences, turns and hidden names, before mappings were refreshed |

There was no time for two more seeds, nor for each case of `tests/cases/nfs` on its other version of NFS and with the default mount options.

## The rules in full

As of 0.3.0. [The manual](../docs/files.md) has the short form.

| What | On NFS |
|---|---|
| MPI-IO, and so parallel HDF5 and netCDF-4 | is consistent. Each unbroken stretch that is written waits for the server's disk, so write short ones collectively |
| Plain writes from several machines to one page of 4 KiB | keep each other's bytes. Stores through a mapping, and writes by unwatched programs, send whole pages |
| Two changes of a directory within one tick of the server's clock | can hide a name from an NFS 3 client, unless it mounts with `lookupcache=none` |
| A write to a file that another machine has deleted | fails with `ESTALE` |
| A read of a file that another machine has deleted or replaced | goes on in an identical copy for a rank, which otherwise halts the job after five minutes. For a script or a child it fails, with a doubt. On NFS 4 the server may keep the file |
| Appends from several machines | Ranks, children and scripts take turns, and wait for a rank that fails in its turn. A child or a script that falls silent in its turn is given up after a minute, with a doubt. Appends by unwatched programs, or by programs outside the job, can erase others, as without Regrow |
| A file that a rank deletes and keeps open | stays as `.regrow-deleted-NUMBER` until the rank closes it or ends. A job that is aborted leaves that behind |
| A file that a rank keeps open after it has been replaced, or deleted by another | usually cannot be restored. Close it first |
| A machine that is lost while `regrow resume` is starting there | holds up other resumes for 30 s at most |
| A console that is lost or paused | is replaced after 30 s at most by any other that is attached |
