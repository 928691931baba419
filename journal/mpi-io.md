# MPI-IO as plain file calls

## The problem

Parallel HDF5, and so netCDF-4, writes through MPI-IO. A restarted rank may make its last writes again, while
the others have gone on. So a write must be harmless to repeat, and must touch no byte of another rank's.

## What was chosen

Each rank turns its view into the longest unbroken stretches of the file, and makes one `pread` or `pwrite` for each,
through the C library. Those calls are recorded like the program's own, so MPI-IO has no code for failures.

Neither of these was built, so there are no figures for them:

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

## What it costs

A rank syncs what it has written before it next sends, so a collective write costs a sync on every rank that wrote.
Four model days of Veros on four ranks, writing three files every other day, made 9,737 `pwrite`s and 1,102
`fdatasync`s (`strace -c`, daemons included). Ten days took 12.4 s with files and 6.6 s without, in one run each on a
machine with a load above 100.
