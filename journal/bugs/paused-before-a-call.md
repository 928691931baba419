# A process that was paused just before a call made it after it was replaced

## How it showed

The documents already admitted it, and an independent review of commit 7481b8d reproduced it.
A machine was paused as its rank was about to write, and woke after the successor had finished. An old value replaced the last, or a line
was appended a second time. The job ended with 0.

## Cause

A process looked at its lease, and made its call some instructions later. A rank's signal handlers did not look at all.

## Fix

Ranks, scripts, children and handlers make each change through `crates/interpose/src/lease.rs`. It sets a timer for the end of the lease, and then
reads the clock and enters the kernel within one short stretch of code. The timer's handler turns back a thread that is still in that stretch, which
then waits for another lease. A call that is merely slow is not disturbed. If the file system gives it up for the signal, as FUSE may, it is made
again without a timer.

## Cost

Each change makes six more system calls in a rank, and about fifteen in a script or a child. A rank's write of ten bytes took 5.7 µs of processor time
instead of 3.2, on a busy computer. The timer uses signal 32, which the C library keeps from programs.

## Test

`leases::a_process_that_is_paused_just_before_a_write_looks_at_its_lease_again`, and the unit tests of `lease.rs`.

An independent review cancelled threads between changes to a file, across a failure. It found that a call which is given up for any signal, and takes longer than
a lease, was begun again for ever: `lease::tests::a_call_that_outlasts_every_lease_is_finished`.
