# Boehm's collector crashed a rank with threads

## How it showed

An independent test gave the lead. A program that allocates with libgc 8.2 in one thread, and calls `MPI_Allreduce` in another, died of `SIGSEGV` in every run.

## Cause

The collector stops threads by `SIGPWR`, and scans each from its handler's frame to the top of its stack. Inside Regrow that frame was on another stack.

## Fix

That handler now runs on the thread's own stack, below a copy of Regrow's frames (`gate/collectors.rs`). Without the copy, a pointer that the program had only in a register would be missed.
Each move to one of Regrow's stacks costs three more stores. A collection that starts inside a callback, and the spare stacks of a program that has a small one, are not covered.

## Test

`linking::a_collector_can_scan_a_thread_that_it_has_stopped_inside_regrow`.
