# One failure halted a job whose threads wrote files of their own

## How it showed

The documents already admitted it, and an independent review of commit 7481b8d reproduced it.
Each thread of a rank wrote its own file, with fixed contents. After a failure the job halted, and said that its replay had diverged.

## Cause

A rank has one sequence of receipts, and in replay the threads came in another order.

## Fix

A file call by another thread than the last begins a *turn*, which is a receipt (`interpose/src/files/turns.rs`). In replay a thread waits until the next receipt is its turn.
A turn names the thread, and the path or descriptor of its first call. While threads alternate, each call begins one, so a task of a dynamic schedule may be replayed by another thread.
A thread that has waited in vain for 10 s of an idle process, or five minutes of a busy one, goes on. Every call is still compared with its receipt, so the order is never a guess.

At first only calls with a path began a turn of their own. That made replay crawl where it had always worked: when one thread at a time writes a log, and timing picks which, as in OpenMP's `single`
and `ordered`. It waited 10 s wherever the first run had not changed threads and replay did. Within a long turn there are still no receipts to go by, so a rank that has once waited in vain there waits only 0.1 s from then on.

The job can still halt if tasks go to other threads in replay before turns have become short, or if a thread uses files while another calls MPI, since to make those calls wait would slow down every program. So it can if threads contend for one file,
or for a lock that one holds across a file call, and if the rank fails just as a second thread first uses a file while the first is extending one.

A thread may now [use files while another calls MPI](../threads-beside-mpi.md).

## Cost

Nothing but a few comparisons, until a second thread uses a file. Until one thread has made 1,000 file calls in a row, each is then one more receipt, and each write waits for the loggers,
also at the end of a file. A replay that cannot succeed may take 10 s or more to halt, and one by other threads than the first time may wait as long once. None of this was measured.

## Test

`threads::threads_that_write_files_of_their_own_are_replayed` and `a_file_that_any_one_thread_writes_at_a_time_is_replayed`. A Fortran program with OpenMP was killed twice in each run. With a static schedule every run came out right. With a dynamic one four of five did, and the fifth halted.
An independent review killed OpenMP programs twice, with dynamic schedules, with parts of one file, and with files of another rank's. It found no wrong file, but it found that crawl. Lines written under `critical` halted the job.
A second review killed Fortran programs with OpenMP twice, with units that threads open, keep or share under `single` and `ordered`. Every file was right. Records that threads write at once to one direct-access unit halted the job.
