# Threads that use files beside MPI

## The problem

A rank has one sequence of numbered calls. A second thread's file call took a number among the main thread's, at a point that timing decided.
[Turns](bugs/threads-write-files.md) ordered file calls among themselves, and nothing else. Seven small models were killed three times each, with two ranks. Each prints how long its steps take.

| Who writes | Before | After |
|---|---|---|
| gfortran 12, `asynchronous='yes'` | halted at the first failure | the same files as without failures |
| a `std::thread`, beside wildcards and `MPI_Issend` | halted | the same files |
| a Python thread with `np.save`, timed by `perf_counter` | halted | the same files |
| the same, timed by `MPI.Wtime` | halted | the same files |
| a Python thread with h5py | halted | code 0 |
| dask, four threads with `np.save` | halted | code 0 |
| zarr 3.1, four chunks at once | halted | halts; code 0 with `async.concurrency` at 1 |

## The rule

Every file call by a second thread is a turn, which says how far the main thread had come: its sends and receives, and its readings of clocks. In replay each waits for the other (`interpose/src/files/turns.rs`).
A live call to MPI makes no receipt for this, and pays one test of whether it is in replay.

- **A call that was waiting in MPI** when the thread came gets a receipt of that visit (`rank/src/runtime/threads.rs`). Replay ends the call there without polling, since its message is there already, and begins it anew as the first run did.
- **A send that was waiting for room** has such receipts too. Replay finishes the send first, and lets a thread in only after 10 s. At first it let one in at once, and 2 of 4 jobs with full logs halted, after about a dozen failures each:
  a visit ended replay in the middle of a message, so the daemon found that less had been sent than before. Only to poll the send once before the visits was not enough. Five such jobs then survived 28 failures each.
- **After the last receipt** the thread lets the main thread go first. A predecessor may have sent more by its forecasts, and a new receipt would end replay too early. It goes on after 0.5 s of an idle process or 10 s of a busy one, since the main thread may be waiting for it.
- **The main thread's readings** went unrecorded if another thread had the receipts for 1 ms, as any sync does. Now it waits for a file call.
- **Random numbers** of a thread that has used files are turns too, because zarr names its drafts by `uuid4`.

Every wait is only a wait. A thread that gives up goes on, and its call is compared with the receipts as before.

## Cost

Old and new ran alternately, three times each, on a computer with a load of 150, so these are rough.
A second thread that wrote 20,000 pieces of 8 KiB in a row took 21 to 35 µs for each before, and 151 to 232 µs after: its turn no longer becomes long.
A rank's `MPI_Sendrecv` to itself took 559 to 757 ns before, and 622 to 807 ns after, which shows no difference at that noise.

## Options that were not built

- A receipt for each call to MPI after another thread's long turn. That spares a busy writer its receipts, but a successor's main thread can then need a new receipt while the writer has yet to repeat writes that had none.
- A sequence of receipts for each thread. Runs of writes, claims and the end of replay all assume one order.

## Python's global lock

The first version passed in C++ and Fortran, and halted with `np.save`: NumPy keeps the lock in `lseek` and `fclose`, so the thread that waited kept the main thread from the point that it was waiting for.
A waiting thread now gives the lock up, but only inside the interpreter's own readings, NumPy, h5py and mpi4py. Another extension may rely on the lock to guard a library, and a halt is better than a damaged one.
The package was first told by the module of the running Python code. That misses `array.tofile` and `MPI.Wtime`, so it is now told by the stack.

With the version that went by the module, the test with Python halted once, 10 s into a replay after a machine's loss. The cause was not found. The guess that h5py writes with the lock held as it frees a dataset was wrong:
1,153 of its 1,154 writes had given the lock up. That version then survived 74 kills of ranks, and the present one over 500 failures, about 100 of them of machines, without a halt.

## What stays open

- **Threads that race to print to a file,** or to one Fortran unit. The order is decided by a lock in the C or Fortran library, with no system call. To record it would mean taking a lock of Regrow's around every statement, which deadlocks against `critical`.
  To accept other bytes is wrong: the file has the first run's blocks and the buffer the successor's remainder, so lines would be lost or doubled.
- **zarr's chunks at once.** A thread asks for its random name before any call shows which chunk it has, so replay may give it another chunk's name.
- **What the main thread learns from memory,** as by `future.done()`, and its rarer calls with receipts, such as `fork`, which do not wait for turns.

## Turns and readings of clocks, as built

A thread waits for its turn for 10 s, or five minutes while the rank computes, with a warning after 30 s.

- **Other threads,** such as OpenMP's, read the same clocks, and their readings are not recorded. They are never behind the main thread's. Nor are the main thread's recorded in a signal handler
  that has interrupted MPI, or while another thread is in MPI. Its next reading can be up to a microsecond earlier than a handler's. If replay makes it earlier still, that leaves a [doubt](../docs/halts.md#doubts).
- **In a parallel region** of OpenMP, replay may take more or fewer readings on the main thread, and those around the region are still its predecessor's.
  Beyond some 57,000 since the last wait they are not recorded. The runtime must be one that the program is linked with: one that it loads later is not noticed.
