# Each checkpoint ended other threads' sleeps and timed waits

## How it showed

The journal already mentioned it, and an independent review of commit 7481b8d reproduced it.
With no failure, `sleep(600)`, `sem_timedwait` or `poll` in a second thread returned at the first checkpoint. A watchdog thread fired there.

## Cause

A capture parks threads in a signal handler, and the kernel never restarts these calls after one.

## Fix

The diverted call is made from one known instruction (`snapshot/src/waits.rs`). When the handler finds that it has interrupted that
instruction, and that no handler of the program's is due, it tells the caller, which makes the call again for the time that is left
(`interpose/src/time/waits.rs`). That covers the sleeps, futexes with a timeout, `poll`, `select`, `epoll_wait` and their variants,
`pause`, `sigsuspend`, `sigtimedwait`, and System V's waits. A length of time leaves out the time from a capture to its restore, as
timers do, so a watchdog does not fire because the job was stopped for a day. A deadline keeps to the job's clocks, which now go on
during a capture.

These waits used to block in the C library's own code, where `pthread_cancel` can unwind them. So the way in from a stub now has unwinding
information. At first the stubs, and the first and last instructions of that way, had none, so a thread that was cancelled just as it entered or left a wait skipped its destructors.
An unwinder finds rules only for a library's own code. So the stubs now lie in 128 KiB of Regrow's library, all laid out alike, and one rule finds the address in the C library
that each stands for (`interpose/src/patch/mod.rs`). If the two libraries are over 1 GiB apart, the stubs lie elsewhere as before, with no rule.

A signal of the program's that comes within about a microsecond of parking's may fail to end a wait, as if it had come just before the
call. That cannot happen to `sigsuspend`, or to a poll with a signal mask, which is how a program rules that race out.

A transfer on a socket with `SO_RCVTIMEO` or `SO_SNDTIMEO` goes on likewise, and so does a `write`, a `send` or a `recv` with `MSG_WAITALL` that has moved some
of its bytes (`interpose/src/time/transfers.rs`). So do `writev` and `sendmsg`, piece by piece. A `connect` with a timeout is made again, and may last up to one timeout longer.

## Cost

One more system call for each wait with a timeout, and two for one with a signal mask. It was not measured.

## Test

`clocks::checkpoints_and_restores_end_no_wait_of_another_thread` and `clocks::checkpoints_end_no_transfer_of_another_thread`.
An independent review sent signals and cancelled threads in thirteen kinds of wait, with ten checkpoints a second.
`clocks::a_thread_can_be_cancelled_at_any_instruction_of_a_wait` shows what it found.
A second compared 300 MiB that `writev` and `sendmsg` had moved in 64 pieces a call, with a checkpoint due every 0.1 s.
A third took a backtrace, threw an exception and called `pthread_exit` in handlers that had interrupted waits.
