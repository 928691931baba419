# Clocks, random numbers, pids and addresses

The code is `crates/interpose/src/time` and `identity.rs`. [Files](files.md) says how calls are diverted.

## The problem

A model prints how long a step took, seeds a generator from the time, or names a file after its pid. Replay then produces
other bytes, and the job halts. And a monotonic clock counts from boot, so on another machine it jumps, backwards too.

## One time for the job

Every clock, `MPI_Wtime` among them, shows the time since the job was created, plus a constant that makes it agree with the first machine's. After a
move the time is taken from the calendar, or from the latest reading if that is later. Processor time carries on from its
latest reading. Deadlines for futexes and `clock_nanosleep` are translated back to the kernel's clocks. The test moves a rank
into time namespaces that are 30 s behind and 11 days ahead.

The first version read the calendar and then the machine's clock, in a process just restored. The audit found that every restarted rank
then ran 1.2 to 3.5 us behind, probably the page faults between the two. Now the calendar is read between two readings of the other,
eight times, and the quickest try counts. Seven restarts were then within 0.12 us.

A time namespace for each rank would do the translating in the kernel, but needs a privilege, cannot shift the calendar, and
records nothing.

## Which readings are receipts

| Option | Verdict |
|---|---|
| Those of every thread | their order depends on timing, and a rank has one sequence of receipts |
| Those of one thread, each at its exact place | built first. But Python reads the clock whenever it waits for another thread's lock, and so does a timer in a dynamic OpenMP loop. Such programs replay well with no recording at all, and would now halt |
| **Those of one thread, counted afresh after every other call** | chosen: replay may take more or fewer of these *glances*, and falls into step again at the next call |

A glance that replay adds repeats the last reading. That is still a possible run of the program, and if it changes anything
that had left the rank, a digest halts the job.

A program that spins on a clock would make ten million receipts a second. After 16 readings less than 1 us apart, the clock
moves only in steps of 1 us, and a reading that has not moved costs no receipt. Nor does `time` within one second. `MPI_Wtick` and
`clock_getres` reported that step, until clocks that are read between frequent sends began to [tick](ticking-clocks.md).

The steps were 20 us at first, while both calls reported a nanosecond, so a short interval after a spin could read as zero. Reporting
20 us would have been honest too, but `gettimeofday`, `clock` and `getrusage` count microseconds and have no way to report a coarser step.
The finer step costs up to twenty times the receipts while a program spins. A reading then took 0.18 and 0.10 us in two runs on a loaded
computer, against 0.09 and 0.11 with the old step (`bench/outside.c`). Without Regrow it takes 0.03.

## Before `MPI_Init`

Python draws its seeds long before it loads MPI, so recording starts when the library is loaded, ahead of every other
constructor. But the library is also loaded into shell scripts and whatever they run. A process counts as the rank from its
start if it is linked with MPI or is an interpreter, and no other process holds that place. If it calls `exec`, or exits, or a
child of its calls `MPI_Init`, the next one goes on from the same point in the receipts.

## Pids

`getpid` is replaced by symbol, and not where the C library makes the call. The library compares its own pid with that of a
signal's sender, in `pthread_cancel` and `setuid`, and must have the real one. Calls that take a pid, and paths under `/proc`,
are translated.

## Addresses

Python hashes addresses, and uninitialized padding holds them. Turning off randomization is not enough: what Regrow itself
allocates depends on timing and on replay. So the library has a heap of its own (`dlmalloc`), and keeps that and its mappings
far from the program's. The same heap makes it safe to be called from inside `malloc`.
