# `MPI_Abort` from a handler or a second thread hung

## How it showed

An independent review of commit 7481b8d found it.
With no failure, a handler of `SIGALRM` or `SIGSEGV`, or a watchdog's thread, called `MPI_Abort` while the rank was inside MPI. The call never
returned, and the job stayed `running`. So did `MPI_Wtime` in such a handler.

## Cause

Each took the runtime's lock, which a waiting call holds. `MPI_Abort` also called `fflush(NULL)`, which waits for a thread that is blocked in reading
a stream.

## Fix

`MPI_Abort` leaves its code on the board, which needs no lock, and the daemon reads that when the process has ended. It flushes as `exit` does. If the
runtime is in use or the caller is a second thread, a timer kills the process after 10 s in case the flush is stuck.

In a handler that has interrupted Regrow, `MPI_Wtime` and `MPI_Get_processor_name` answer without a receipt, like the C library's clocks. So does `MPI_Wtime` in a second thread that finds the runtime in use. Any other call that needs the runtime from such a handler ends the job with a
message.

While `system` runs, the rank's outputs are the command's pipes, which are printed when it ends. An abort from a handler or a second thread at that time
lost its own last words and the command's. It now prints what those pipes have brought.

## Cost

The board has one more field.

## Test

`endings::a_handler_or_a_second_thread_can_abort_while_the_rank_waits`, `endings::a_handler_that_has_interrupted_mpi_is_told_the_time` and
`endings::a_handler_that_would_wait_for_the_call_that_it_has_interrupted_ends_the_job`.
An independent review aborted from handlers and threads during a sleep, a command, a parallel region and `MPI_Finalize`, which led to
`endings::an_abort_while_a_command_runs_loses_no_output`.
A second review aborted from a thread during a command with 3 MB of output and amid many short commands, and ran commands from three threads at once.
