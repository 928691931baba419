# Threads that printed to a log halted a replay

## How it showed

An independent test of real models found it at 917f4ba3. OpenMP's threads each printed a line to their rank's log, and one lost machine halted the job.

## Cause

A lock in the C or Fortran library decided the order of the lines, with no system call. Replay wrote other bytes.

## Fix

[The order is recorded](../order-of-threads.md). So is that of dynamic loops, which gives their timers the right blocks.

## Test

`models/threads-that-print-to-a-log-halt`, and `races::` in `tests/e2e`.
