# MPI-IO as plain file calls

## The problem

Parallel HDF5, and so netCDF-4, writes through MPI-IO. A restarted rank may make its last writes again, while
the others have gone on. So a write must be harmless to repeat, and must touch no byte of another rank's.

## What was chosen

Each rank turns its view into the longest unbroken stretches of the file, and makes one `pread` or `pwrite` for each,
through the C library. Those calls are recorded like the program's own, so MPI-IO has no code for failures.

None of these was built, so there are no figures for them:

| Option | Why not |
|---|---|
| Link MPICH's ROMIO | Its data sieving reads a range, changes its own bytes and writes all of it back under a lock. Repeated after a failure, that would undo other ranks' later writes |
| Two-phase collective writes | Every byte of output would also pass through a sender log. It would help views made of very short pieces, and can be added behind the same calls |
| A shared pointer in a locked side file, as ROMIO keeps | A rank that fails while it holds the lock cannot be replayed. The ordered calls need no lock, since each rank can keep a copy of the pointer. The racing calls fail with an explanation |

Collective calls wait for all ranks before and after. The standard does not ask for that, but the second wait
also lets every rank fail when one does, rather than hang later.

## What it costs

A rank syncs what it has written before it next sends, so a collective write costs a sync on every rank that wrote.
Four model days of Veros on four ranks, writing three files every other day, made 9,737 `pwrite`s and 1,102
`fdatasync`s (`strace -c`, daemons included). Ten days took 12.4 s with files and 6.6 s without, in one run each on a
machine with a load above 100.
