# A restored thread hung in `newlocale`

## How it showed

Found by an independent test of the state of restored processes. A thread that was captured inside `newlocale` waited for ever after the restore.

## Cause

The C library's own write lock named the thread's old id.

## Fix

The locks among the C library's variables are recognised by their shape and handed over, as the loader's were. No thread is parked in the two functions that hold its id in a register for such a lock.

## Test

`tests/cases/check build process/resumed-thread-hangs-in-newlocale`.
