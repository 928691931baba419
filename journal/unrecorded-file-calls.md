# Signal handlers, threads and unsynced writes

An independent review found three ways in which a file call escaped the receipts. The tests are in `tests/e2e/unrecorded.rs`.
The options were weighed by reasoning, and only the chosen ones were built.

## A signal handler that interrupts Regrow

The receipts are in use at that moment, so the handler's calls went unrecorded, and a failure lost or doubled them.

| Option | Verdict |
|---|---|
| Block signals inside Regrow | two system calls in every MPI call, and a watchdog could not end a rank that waits |
| Wrap each handler, and put it off | the signal is not recorded, so replay would halt all the same |
| **Leave a mark in the job directory, and then make the call** | chosen. A successor halts unless its checkpoint is later than the mark |

The call is claimed and kept for undoing as a child's is. The allocator gives a handler that has interrupted it mappings of its own, where it used to deadlock.

## A thread that uses a file while another waits in MPI

The thread waited for its turn, and the job hung if the message depended on the file. Letting the call go unrecorded would have left the table of
files stale in a job with no failure. Instead the waiting thread lends the runtime, at the point where it could also take a checkpoint.

## Other bytes in a write that was not synced

A run's digest became a receipt only when the run was synced, so a successor on another machine had nothing to compare with.

| Option | Verdict |
|---|---|
| A digest in a receipt after each write | the write can reach the file server before the receipt is saved |
| The same before each write, and waiting for it | a round trip to the loggers for every buffer of a stream |
| **That, except for a write that continues at the end of its file** | chosen. There was nothing there before, so the file is the evidence |

The successor halts if it finds bytes there, other than zeroes, that it did not write, or a longer file, unless another rank has claimed the place.

This has a price for programs that write in place. On a heavily overloaded computer, overwriting 8 KiB took 290 to 320 µs where it had taken 7 to 10, in two runs of each.
Extending a file showed no difference beyond the noise. Neither has been measured on a quiet computer or a file server.
