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

## The rules in full

As of 0.3.0. [The manual](../docs/limits.md) has the short form.

- `rdtsc` in generated code, in assembly with no unwinding tables, and in a program or library that contains LLVM's or Intel's OpenMP, TBB, Abseil, OpenBLAS or Julia, or has an `rdtsc` with no room for a jump. Do not compare such counts with recorded ones.

The cycle counter (`rdtsc`) is one of these clocks, and takes about 0.4 µs to read. It keeps the rate of the rank's first computer.
A restarted rank is shown its predecessor's readings, and then its clocks jump to the true time. After a resume, only the calendar counts the time since the archive.
As on any two machines, readings on two ranks can be equal or in the wrong order, even with a message between them.

Sleeps and timed waits last through checkpoints and restarts, and a timer or a wait for another thread gets the time that it had left at the checkpoint. In a program with one thread, replay leaves out a sleep of up to 0.1 s after a test or probe that found nothing.

Readings are cheap, because their receipts travel with the rank's messages. A send waits for the loggers only:

- after more than about 1,000 readings in a row;
- after a test, an `MPI_Iprobe` or an `MPI_Cancel`, and after any match or choice that was not forecast;
- if it has no lane, as to a rank that is seldom sent to.

In a job with few and large racks, receipts travel far, and can outweigh short messages.

**A replay that takes more or fewer readings than the first run leaves a doubt,** and halts the job if such a reading had been sent, printed or written.
That happens when the main thread waits for another with a time limit, as in `future::wait_for`. Waits without a limit are safe, and so are those of Python's `threading`, `queue` and `concurrent.futures`.
Where the order of threads is not recorded, readings in OpenMP's parallel regions may differ in number, if the program is linked with its runtime and does not load it later.
A replay that takes more of them leaves a doubt, since the clock may then stop or run backwards. One that takes fewer leaves none.
In replay, compare such a reading only with the same thread's in that region. The main thread may be shown the length of a task that it had the first time.
