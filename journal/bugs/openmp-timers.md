# Timers in a dynamic OpenMP loop made a replay halt

## How it showed

An independent review of commit 7481b8d found it.
Threads timed the blocks of a `schedule(dynamic)` loop, and the main thread printed how long the step took, by two readings outside the loop.
One kill halted the job. So it did with no time ever printed, if the main thread took some 100,000 readings in the loop.

## Cause

A reading was known by its count since the last other call, and the main thread's share of the loop differs in replay. So the reading after the loop got
another's receipt. After 65,535 readings the count overflowed into the number of a call, so that all later calls had other numbers.

## Fix

In a program with GNU's OpenMP runtime, readings outside a parallel region take numbers that are far apart, and those inside take the numbers between
(`interpose/src/time/teams.rs`). The first reading after a region that had any has a receipt. Readings inside a region that would come near
the overflow are not recorded, like other threads'. All others still are, since a master thread may send its own.

The reading after a region is right if the main thread takes fewer than 1,024 in it, or 128 after the 32nd reading outside one since the last wait. With more, both runs must
take about as many. Nothing has changed for LLVM's and Intel's runtimes, nor for a thread that spins on a clock for over 65,535 readings outside a region.

## Cost

One receipt after each such region, which holds the next send. It was not measured. The receipts' format is the same.

## Test

`clocks::replay_may_read_a_clock_more_or_less_often_in_a_parallel_region`.
An independent review read the changed tests, and ran these on two cores.
The numbering above has since been [replaced](readings-in-a-region.md).
