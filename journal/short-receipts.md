# Short receipts for clocks

The code is `protocol/src/short_receipt.rs`, `interpose/src/time/coding.rs` and `shm/src/receipt_ring.rs`.

## The problem

A reading was a receipt of about 16 bytes, behind a tally of sends and a stamp. The daemon decoded each of those records and encoded it again,
on a rank's core. `getrusage` took two looks, and the second usually left a receipt that it had missed.

## Options

| Option | Verdict |
|---|---|
| Keep a run of readings in the rank until its next send | not built: output may depend on a reading at once, so the daemon must be able to find it |
| A header for each run | not built: the log's bytes would depend on when the daemon looked, and differ from those that the rank has carried |
| **Each reading delimits itself, and runs go through a ring of bytes** | chosen. A timer of 200 us takes 4 bytes, or 6 if a rank with threads has to name its place. The daemon checks one CRC for a run |

No tally of sends comes before a reading any more. Receivers' digests and the wait-for probe check those sends, as in a program that reads no clock.

## What it gains

Nanoseconds for one reading in the rank, with work between readings. This is one run on a heavily loaded computer. The coding, the ring and the
single look were timed only together, and the daemons' saving was not timed.

| | Bare call | Before | After |
|---|--:|--:|--:|
| `MPI_Wtime` | 30 | 353 | 294 |
| `CPU_TIME` | 845 | 4,121 | 2,641 |
| `system_clock` | 28 | 384 | 177 |
| `system_clock`, with OpenMP | 26 | 559 | 333 |
| `gettimeofday` | 22 | 376 | 171 |
| Python's `time.time` | 35 | 464 | 418 |
| Python's `time.perf_counter` | 39 | 291 | 393 |
| Python's `time.process_time` | 630 | 4,075 | 4,355 |

No gain is established for Python. A profile of the Fortran program still showed the route of diverted system calls, and calls of `getpid`.
