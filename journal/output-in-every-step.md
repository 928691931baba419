# Output in every step

## The problem

A model prints a line, flushes a log or writes a few probes in every step, and a netCDF record every so often. `bench/programs/output.c` adds each
of these to a halo exchange whose step takes about 70 µs under MPICH:

    mpicc -O2 bench/programs/output.c -o output -lnetcdf
    regrow run -n 5 --machines 5 --job DIRECTORY/job [--protection off] -- ./output DIRECTORY 2000

These are rank 0's median steps in microseconds, as the range of up to three runs by turns. The files and the job directory were on tmpfs. **The computer was
overloaded** (32 cores, a load of 40 to 60), so a step with no output varied by a factor of three, and no difference between the last two columns is beyond the noise.

| | MPICH | Protection off | Before | After |
|---|---|---|---|---|
| no output | 54-87 | 128-351 | 99-351 | 256-523 |
| a line on stdout | 62-92 | 86-304 | 108-445 | 184-479 |
| a line in rank 0's log | 61-87 | 85-92 | 246-651 | 311-691 |
| a line in every rank's log | 62-87 | 77-91 | 672-1013 | 692-879 |
| a collective write of 128 bytes a rank | 74-96 | 148-623 | 1014-1913 | 736-1550 |
| 320 KiB of netCDF every 100 steps (the mean step) | 82-134 | 99-228 | 494-988 | 430-1278 |

On ext4 the figures were alike, since a machine's own disk is not synced before a send. With `tests/gluster -- COMMAND`, one client and a load of about 100, a line in
rank 0's log took 6 to 15 ms both before and after, and 0.3 ms with protection off. A line in every rank's log took 41-46 ms before and 29-32 ms after, and a collective write 63-75 and 56-60 ms (two runs of each).

So the causes were found by counting system calls, with `strace` and `perf stat`:

| Output | What it costs |
|---|---|
| stdout | each line woke the daemon: 2,942 times for 3,000 lines |
| a run of writes | two round trips to the loggers, one before the write and one before the next send |
| the same on a file server | also 29 calls to it, of which the write and its sync are two |
| classic netCDF | it reads each block before it writes it, and what is read must be saved first. That is a round trip to the loggers for each 8 KiB on ext4 |

## Pipes rest after a read

The daemon already read a trickle of output only once a tick, but each line still woke it to decide that. Now it takes the pipes out of its poll after a read, for as
long as they should take to fill by a quarter, and at most until the next tick (`node/src/rank_process/pacing.rs`). The same 3,000 lines woke it 14 times, which is
as often as no output does. This also replaces a fixed threshold, above which every line was read by itself.

*Why it is right.* Only the moment of a read has changed. Output still takes its place behind all that the outbox held when it was read. A capture and a death
read the pipes whether or not they rest, and resting pipes count as unread, so no event is needed to come back to them.

## The clock and the log of claims stay open

Each claim opened, examined and closed the rank's log, and each reading of the clock did the same and asked for the kind of file system. Both files now stay open,
and the kind of file system is remembered. That leaves 14 calls to the file server of the 29. **No write or sync was removed, and none has moved.**

*Why it is right.*

- The files are at two descriptors that Regrow already reserved, and that a rank needs for nothing else once it has called `MPI_Init`. Only a restore and `close_range` replace
  those, and both make the rank forget them.
- Opening anew never made the clock fresh: [a sync and a forced `statx` do](acting-on-proof.md#what-the-tests-and-reviews-found). With two GlusterFS clients that kept their descriptors,
  and advanced the clock in random order, none of 4,000 readings was stale.
- A descriptor can go stale in an outage. After any error the call is repeated on a new one, and only that error counts. An entry may so be written twice, as it already was when an outage was waited out.
- Whether a file is on a file server is taken from the same flag that decides whether it is synced.

The price is that a rank which has changed a file closes two more on the file server when it ends. FUSE makes that wait for a server that hangs.

## What was not done, and why

The round trips and the syncs remain, so **a file that is written in every step still slows a short step severalfold**. These designs would remove some. They were weighed
by reasoning, and none was built.

| Option | Why not |
|---|---|
| Keep the bytes with the receipts, or write them again in replay, and do not sync | that makes them durable, but not visible. A rank on another machine that is told of them reads from the file server, and the sender cannot know which message tells |
| Sync only when another rank opens the file | that rank must then recall the writes from one that may be computing, or recovering. Children and unwatched programs would not ask |
| Let the send go without the receipt of the sync, since the ended claim proves it too | a successor takes a file call with no receipt for the point that no predecessor got beyond, and stops following its forecasts there. With only a copy of the job directory it would also halt where it now goes on |
| Announce the next run with the receipt that ends the last | its tick would be older than changes that messages have ordered before it, and a successor would halt for those. The tick could go in the claim instead, but then any first write after a restart is in doubt |
| Skip the reading of the clock for a write at the end of a file | another rank may have cut the file to that length, which again would halt an ordered program |
| Hold writes back while their receipts are saved, as a successor does | this would remove netCDF's round trips. But the last write would stay unmade for as long as the program computes, and a full disk could not be reported to it |
| Report larger blocks, from which netCDF takes the size of its own | that changes what the program sees, and when stdio flushes |

Two other costs were left alone. Lifting [a program's limits](outages-and-limits.md) takes two to five system calls that reach no file system, which is little beside a round trip.
Reading gigabytes of a writable file is slow because [each 32 MiB brings on a checkpoint](mpich-suite.md), and that bound on the loggers' memory is a promise.

A wrong guess: that the sync of the written file was the cost. On GlusterFS the calls on the job directory took three to four times as long as all those on that file.
