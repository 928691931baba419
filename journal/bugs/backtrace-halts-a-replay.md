# gfortran's backtrace of a passing fault halted the job

## How it showed

The manual admitted it. A Fortran rank that faulted once was restarted, and its replay diverged.

## Cause

The runtime's handler reads the program's files for a backtrace. Those reads had receipts, and a successor with no fault did not repeat them.

## Fix

libgfortran's handler is known by its address, and nothing that it does is recorded. It only reads, prints to stderr and lets the rank die, so nothing depends on that.

**Still open:** a stderr that is a file. Unrecorded, the backtrace was written over by the successor, so there it is recorded as before. So it is with a libgfortran that is linked statically. Intel's handler exits with a code.

## Test

`fatal_signals::a_fortran_rank_survives_a_fault_that_the_processor_raises_once`.
