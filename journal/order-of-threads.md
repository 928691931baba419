# The order of threads

## The problem

Three bugs had one cause: replay did not follow what threads decide in memory.
[Threads that printed to a log halted](bugs/threads-print-to-a-log.md), a second thread's timers or random numbers halted if they were sent,
and [timers in a dynamic loop were wrong](bugs/openmp-timers-read-zero-after-a-recovery.md), since the main thread got other blocks.

## The rule

Threads make *notes* beside the rank's numbered calls (`interpose/src/order/notes.rs`). The rank's next call turns them into receipts that belong to no call, and a successor reads them all at its start.

- **Who came next** to a stream or unit that is a file, to a critical section, and to OpenMP's dynamic loops, sections and `single`. In replay a thread waits until it is next.
- **A second thread's random numbers.**

## Why it gives no wrong answer

The order only delays threads. The runtime still hands out the blocks, and the library still takes its own lock, so any replay is a run that could have happened. If the order is missing or given up, the digests judge as before.

Any random number will do for any draw.

## Readings, which were undone

Second threads' readings in a region were noted too, in dead8d9e. An independent test found two wrong answers with code 0. A thread that polled once more than its predecessor, or came to the end of the bound on notes,
got an old reading and then the present one. So a limit of 1 s ran out, and a block of 10 µs read 3.2 s. Threads that timed work from their own queue also left a needless doubt.
Those threads are shown the present again. To let their clocks run on from the last noted reading was not tried.

The same test found that `hook == printf` had become false, since words of the table that give a function's address were changed too. Only those for calls are now.

## Options

| Option | Why not |
|---|---|
| Accept a write that has the same lines in another order | A buffer that fills in the middle of a race holds other lines |
| Let threads print in the order of their numbers | It would run a loop's threads one after another |
| Hand each thread its recorded blocks | A record that ends in the middle of a loop would need Regrow to be a scheduler, and a mistake would skip work |
| Define the functions in Regrow's library | That reaches every script and command, and takes the calls of a plugin that has its own copy of a runtime. The callers' tables are changed instead |
| Know a thread by its address | A race with `malloc`'s arenas may decide that. It is known by its place among its parent's threads |

## What went wrong

Regrow's lock must not outlive a thread that is cancelled in `fprintf`, so at first any waiter took it after 2 s. At a load of 100, one job of ten halted within 20 kills. The likely cause is that a write had taken longer, and two threads then raced at the library's own lock.
A stream's lock is now taken from its holder only if the library's own is free, and a section's or a unit's never.

At first every file had an order. But a race decides the number of a unit that a thread opens for itself, so replay waited for the wrong thread. Such files are left alone now, though they might be shared later.

The wrapper first wiped 1 KiB below it, and a painted stack showed words at 1.1 KiB. Others lay at 5.5 KiB, from a contended mutex, whose call was diverted. It now wipes 2 KiB, and never sleeps in a mutex.

## Bounds

A program may enter a section millions of times a second. So each order gets 200,000 uses after each checkpoint and 50,000 more in each second, and is then dropped until the next checkpoint. The same goes for all random numbers together, by their words.

If tasks bring other threads to a section in replay, the next one never comes. Replay drops the order once that thread is 5 s later than four times its first pause, or 30 s if the process computes. Waits for other ranks do not count.

## Cost

Microseconds for a dynamic loop on two threads and a message to the rank itself, in three alternating runs at a load of 50, so these are rough:

| Blocks | Before | After |
|---|---|---|
| 16 of about 20 µs | 216, 278, 308 | 259, 314, 291 |
| 10,000 of about 60 ns, for 300 steps | 913, 564, 889 | 2,304, 1,692, 2,502 |

The second is beyond the bound after 20 steps, and then pays only for the wrapper. What the receipts cost on messages between machines was not measured.

## Still open

- [Sums and OpenMP's timers](sums-and-timers.md) have been done since.
- Tasks, `omp_set_lock`, mutexes and a program's own atomics.
- Runtimes that are linked statically or loaded later, Intel Fortran's units, and anything under Python or Julia.
- A plain second thread's clocks.
- The main thread's readings in a region in which other threads write a file. It halts if they are printed, probably because turns do not count readings there.

## The rules in full

As of 0.3.0. [The manual](../docs/limits.md) has the short form.

Replay also follows the order in which threads:

- print to a file that the main thread has opened outside regions, by `fprintf`, `fwrite` and the like, or by gfortran's `write`;
- enter OpenMP's `critical` sections, and add up reals by `reduction` or `atomic`;
- take the blocks of a dynamic or guided loop, `sections` and `single`.

That needs a compiled program that is linked dynamically with those libraries, without `-fno-plt`. Each file or section, and all loops together, get 200,000 uses after a checkpoint and 50,000 more in each second. Beyond that their order is not recorded until the next checkpoint.
An `atomic` or `reduction` that is used more often than that draws a warning, and is then left alone for good. Ranks get `KMP_DETERMINISTIC_REDUCTION=true`, for LLVM's and Intel's runtimes, and `KMP_TOPOLOGY_METHOD=flat` unless a variable binds their threads. With bound threads, a rank that has no checkpoint yet halts on a spare with fewer cores.
If other threads come in replay, as they may for tasks, replay waits for 5 to 30 s or more, and goes on in any order.

The other threads of a parallel region are shown their predecessors' elapsed times too, until any of these bounds is passed. Those that time other work than before leave a doubt.
That is not done in a program or library that also has tasks, locks, mutexes or atomic counters, by which threads may get other work.

Under `MPI_THREAD_MULTIPLE`, once a second thread has called MPI, replay follows the order of all threads' communication, of their calls on files, and of their recorded readings.
A message then often waits for the loggers, and a thread that does nothing but poll rests for 50 µs between polls. Each thread must make the same calls in replay. If the next one has not come after 30 s or more, the job halts.
`regrow replay` may say wrongly that such a rank has diverged, if one thread was sending as another ended it.
