# MPI-IO as plain file calls

## The problem

Parallel HDF5, and so netCDF-4, writes through MPI-IO. A restarted rank may make its last writes again, while
the others have gone on. So a write must be harmless to repeat, and must touch no byte of another rank's.

## What was chosen

Each rank turns its view into the longest unbroken stretches of the file, and makes one `pread` or `pwrite` for each,
through the C library. Those calls are recorded like the program's own, so MPI-IO has no code for failures.

The first of these was never built, and the second [only later](#collective-buffering):

| Option | Why not |
|---|---|
| Link MPICH's ROMIO | Its data sieving reads a range, changes its own bytes and writes all of it back under a lock. Repeated after a failure, that would undo other ranks' later writes |
| Two-phase collective writes | Every byte of output would also pass through a sender log. It would help views made of very short pieces, and can be added behind the same calls |

Collective calls wait for all ranks before and after. The standard does not ask for that, but the second wait
also lets every rank fail when one does, rather than hang later.

## The shared pointer

At first `MPI_File_write_shared` and its like were refused on more than one rank, because a rank that failed while it held a lock could not be replayed.
That excused 22 tests of MPICH's suite. Since [locks outlive a rank](acting-on-proof.md#locks), the pointer is kept in a locked side file, as ROMIO keeps it.
A counter at one rank would have needed that rank to answer while it computes.

Collective calls do not touch the side file. Between two of them the pointer only advances, so its true value is the furthest that any rank has seen,
and one reduction finds that. The side file also holds the number of collective calls that have set the pointer, so an older value is ignored
and nobody has to reset it. A program that only uses the `_ordered` calls still needs no locks. Opening a file costs three more small collectives, to agree on the
side file's name, and closing it one. That was not measured.

## NFS

With no failure at all, three ranks on three clients of NFS 4.2 left zeroes in 15 files of 20, and parallel HDF5 in 6 of 6. "Each rank writes only its own bytes"
was true of the system calls, and not of what the client sent. Linux widens a write to the whole of a page that it believes it knows: one that it has read,
or one beyond the end of the file. It also answers reads and `fstat` from its cache, and remembers that a name did not exist.

Each option was tried with plain calls in the [emulated computer](emulated-computer.md), under Linux 6.1. Three unprotected ranks wrote interleaved pieces of a new file,
synced, met at a barrier and read all of it back, twice. There were 15 files for each option and version. Times are the mean for one pass of writes, in one run on a busy host. They show
the number of round trips, and little else: the emulated disk never waits.

| Option | Wrong on the server, NFS 3 and 4.2 | Read back wrongly | 1 piece of 1,000 bytes, ms | 16 of 64 | 1 of 1 MB |
|---|---|---|---|---|---|
| plain, as before | 15, 15 | 15, 15 | 30, 34 | 18, 16 | 86, 50 |
| a byte-range lock for each access, as MPICH | 0, 0 | 0, 0 | 61, 34 | 546, 352 | 86, 67 |
| `O_DSYNC` | 0, 0 | 15, 15 | 29, 10 | 178, 137 | 97, 63 |
| `O_DSYNC`, and `POSIX_FADV_DONTNEED` before reading | 0, 0 | 0, 6 | 24, 15 | 223, 149 | 42, 75 |
| **`O_DIRECT`** | 0, 0 | 0, 0 | 22, 12 | 264, 124 | 59, 51 |

`O_DIRECT` was chosen. It is right without locks, which NFS 3 keeps for a lost machine, and NFS asks for no alignment. Other file systems do, so it is set only there.
`MPI_File_get_size` asks the server, and an open first asks about the directory. Without that, a rank that had looked for the file before failed to open it.

The price is a round trip and a sync on the server for each stretch that is written. Gathering the stretches of a collective write removes most.
Reads lost their read-ahead, so stretches less than 1 KiB apart are read in one call. That gain was not measured.

Three things that Regrow itself did could make a program's *plain* writes less safe than under MPICH. All were found by reading:

- A protected rank's `O_DIRECT` was dropped. NFS now gets it, also after a recovery.
- Before a write, the old bytes were copied for a resume, through the cache. The write of an `O_WRONLY` descriptor, exact until then, would be widened.
- A successor compared the file with its held-back writes, and then dropped the pages. Pages that are being read ahead cannot be dropped.

Regrow's own reads of a program's file now bypass the cache. Writes that are made again use the program's own flags and locks. They were not yet ordered with any other rank's,
or they would have been settled, so they are as safe as the first ones.

A wrong guess: that a replaced file lives on in `JOB/undo`, so that other clients would go on finding it under its name. It is copied there, and not linked. A trial on NFS 3 showed nothing.

## Collective buffering

A field in tiles 100 points wide took 63 to 154 times MPICH's time, since each row was a recorded call. Now the ranks send such pieces to up to 16 aggregators.

- **Holes are left out,** by a bitmap of the block. ROMIO reads, changes and writes back, which is not safe to repeat.
- **Sixteen, and not one for each machine.** On 512 machines every rank would need a stream to each.
- **Requests are strided runs,** so a column of a million values is 16 bytes. One reduction replaces both the opening barrier and ROMIO's gathering of all offsets.
- **Each round begins at the lowest offset left,** so far-apart variables cost no empty rounds.
- A wrong guess: that pieces of up to 256 KiB were worth gathering. Reading slabs of 100 kB then took 12.8 times MPICH's time, and 2.6 times with protection off,
  on a busy computer. The limit is now 64 KiB.

## What it cost before that

A rank syncs what it has written before it next sends, so a collective write costs a sync on every rank that wrote.
Four model days of Veros on four ranks, writing three files every other day, made 9,737 `pwrite`s and 1,102
`fdatasync`s (`strace -c`, daemons included). Ten days took 12.4 s with files and 6.6 s without, in one run each on a
machine with a load above 100.

## The rules in full

As of 0.3.0. [The manual](../docs/mpi-support.md) has the short form.

- **Collective calls** gather pieces shorter than 64 KiB on up to 16 ranks, which move aligned blocks of up to 8 MiB. They wait for all ranks
  before and after, and fail on all if they fail on one. The hints are `cb_nodes`, `cb_buffer_size`, `striping_unit`,
  `collective_buffering`, `romio_cb_write` and `romio_cb_read`.
- **A new file on Lustre** gets the layout of `striping_factor`, `striping_unit` (rounded up to 64 KiB) and `start_iodevice` or `romio_lustre_start_iodevice`.
- **Holes,** such as land that no rank writes, keep their bytes, or are zeros in a new part of the file. MPICH's collective writes can leave other bytes in a new part, so fill it first if you compare files.
- **Independent and nonblocking calls** make a system call for each unbroken stretch of the file. Nonblocking and split calls have finished when they return.
- **The shared pointer** is kept in a locked file beside the data, `.shared-pointer.NUMBER`, from the first `File_read_shared`,
  `File_write_shared` or `File_get_position_shared` until `File_close`. As under MPICH, reading or writing in that way needs a directory
  that can be written. Other ranks wait for one that fails in its turn. The `_ordered` calls and `File_seek_shared` need no such file.
- **A name is bytes**, in any encoding. In Fortran it ends at a `char(0)`. A prefix such as `ufs:` or `NFS:` is left off, as under MPICH.
- **Atomic mode** locks the bytes of each access. Other ranks wait for one that fails while it holds such a lock.
- **`external32`** gives `MPI_LONG` and `MPI_UNSIGNED_LONG` four bytes and `MPI_WCHAR` two, and counts a view's offsets so, as the standard says. MPICH counts their sizes in memory.
- **On NFS** the client's cache is bypassed, so MPI's consistency holds with any options for caching. Each stretch that is written waits for the
  server's disk. Atomic mode and the shared pointer need locks that reach the server, so not `nolock` or `local_lock`, as under MPICH. Nothing else takes a lock.
