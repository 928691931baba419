# A slow pipe gave rank 0 an empty stdin

## How it showed

The documents already admitted it, and an independent review of commit 7481b8d reproduced it.
`(sleep 2; seq 10) | regrow run -- ./sum` printed `sum 0`, with a warning and code 0. Any error in opening the stored copy gave an empty stdin too.

## Cause

The launcher cannot wait for a pipe, since schedulers hand down pipes that are never written or closed. So it gave up after 0.2 s.
The daemon took every error for the absence of the copy.

## Fix

The job starts with an empty copy, and the launcher fills it when the pipe has been closed, and then publishes its length
(`shm/src/late_input.rs`). A call that depends on its contents waits for that, in the rank, its script or a child
(`interpose/src/files/late_input.rs`). The rank waits outside its receipts, and takes checkpoints meanwhile. `fstat` shows a pipe, so that
nobody believes its size. With protection off the daemon feeds a real pipe.

If the launcher ends first it says so, and if it dies it stops renewing a file's time. A read then halts the job, in the second case after five minutes.
`regrow init` cannot stay, so it says so at once.

Every job has a copy, even an empty one. An error in opening it is waited out if it is a file server's, and otherwise the rank does not start.

A static program, or one with an emptied environment, has no call diverted, and found the copy empty. It is now given a real pipe, which a process
of its own feeds. That moves the copy's offset only once the program has read a byte, so one that never reads neither waits nor takes anything from later readers.
When the program has gone, the feeder gives back what is left in the pipe. It holds a lock until then, for which the next reader waits.
If it was only a launcher, the program that it starts goes back to the copy.

A terminal is late too. The launcher reads it only once a reader has said that it waits, and only in the foreground, so a pager or the shell keeps what is typed.

A `poll` or `select` of stdin runs out of time until all has come, and a read with `O_NONBLOCK` gives `EAGAIN`. Each outcome is a receipt. The first fix had called the copy ready, so a program that looks
for a command in each step waited in its read for ever. A poll with no timeout waits as a read does. It used to return at once, so a read with `O_NONBLOCK` then failed, and a sum came out as 0.

A poll of several descriptors used to find stdin ready at once, and no signal ended a wait. The others are now polled 50 ms at a time. Signals are blocked between two such naps, so that none is missed,
and end a read unless their handler has `SA_RESTART`. How each nap has ended is a receipt.

With protection off, a read of a stdin that was lost waited for ever. The daemon now looks in `/proc` each second for a thread that is held in a read of that pipe, and then halts the job.
So it does for one in a `poll` or `select` of that pipe alone, with no timeout. Any other poll may end by itself, and is left alone.
It sees nothing where the kernel hides a process's system call from its parent.

## Cost

One more file in each job directory. With a late stdin, each read and `fstat` in rank 0's processes first looks at what its descriptor is, and the launcher touches
a file every 10 s. Neither was measured. A program that reads an idle pipe or a terminal now waits, as under other MPI libraries.
Each read or poll of a late stdin makes one more receipt, and twenty a second while it waits, and an unwatched program costs two more forks. With protection off, the daemon looks at a file twenty times a second until stdin has come.

## Test

`late_input::` in `tests/e2e`. That for a loop of polls of a lost stdin with protection off is expected to fail.
An independent review tried unwatched programs, terminals, polls, a kill during the script, and a stop and a resume of a job that had moved.
A second ran jobs in the background of an interactive shell, with Ctrl-Z, `bg`, `fg` and a hang-up, and found the poll with no timeout.
A third killed ranks, with and without checkpoints, while they or a second thread waited in a read, a poll or a `select`, with and without a timer's signals, and cancelled such a thread. All held.
An independent tester found that the halt for a poll stopped jobs which would have finished: one whose second thread watches stdin, and one whose poll an alarm ends. It is now only for the main thread of a process
that does not handle `SIGALRM` (`lost_stdin_does_not_halt_a_rank_that_polls_it_in_a_second_thread_or_until_an_alarm`). If those others do wait for ever, the job hangs.
A second only read that change, and found nothing more.
