# A child of `fork` could hang on Regrow's heap

## How it showed

An independent review of [another fix](thread-starves-others.md) found it.
With no failure, a rank that forked while three other threads called `access` waited for ever for a child. So did a rank's child, and a process of its script.

## Cause

Another thread had the lock of Regrow's heap at the instant of the fork. The child had a copy of the lock but not of that thread, and its first call that concerned Regrow allocated.

## Fix

Regrow now makes each call that copies the process itself (`crates/interpose/src/fork.rs`), with signals blocked, which covers `_Fork` and the bare system calls too. If the child finds the heap locked by
another thread, it begins a new heap and never frees what it has inherited. The feeder of a late stdin is started in the same way. `pthread_atfork` could not hold the lock instead, since the fork
itself is recorded after those handlers have run, and that allocates.

The other locks were read through. A child only tries those of the library's stack, of its claims and of its undo records, and does without. Only the rank waits for the runtime, a guest's turn or the shared offsets, and
the relay's processes allocate nothing. The name of an interpreter's script was looked up under a lock at the first `open`, and is now looked up at the start.

Three gaps were found by reading, and closed later.

- A `clone` that copies the memory but gives the child another stack is made without that stack. The child moves to it on its way back to the program.
- A child that called MPI waited for the runtime, if another thread had it. Now it gets the time and the machine's name with no receipt, and a call that needs the runtime ends the child with a message. A child of a rank with one
  thread gets no receipt for those two either. It used to write them among the rank's own.
- Another thread may have had the program's limits lifted at the instant of the fork. A child of `fork`, `clone`, `vfork` or `posix_spawn` now first goes back to the soft limits that the program last had.

An independent tester then showed two more, with no failure.

- A child of a rank with one thread could send, or call `MPI_Finalize`. It used the rank's link to the daemon, so the rank crashed and the job halted. Any call that needs the runtime now ends such a child with the same message.
- While another thread kept asking after a process that was not there, 193 of 200 shells of `system` had the lifted limit on descriptors. Such a shell now goes back to the program's limits before its `exec`.
  And the caller of `system` took the limits back from a thread that had lifted them meanwhile, which could lose them for good. It now leaves them to that thread.

## Cost

Two more system calls for each fork in the parent, and four in the child. It has not been measured.

## Test

`children::a_child_of_fork_does_not_wait_for_a_thread_that_it_lacks` in `tests/e2e`, and the seven tests that follow it.
An independent review forked, two levels deep, beside threads that wrote, locked and renamed files, with and without archives. No child hung, and each had its signal mask.
