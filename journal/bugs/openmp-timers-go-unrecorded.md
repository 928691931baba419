# Many timers in a static OpenMP loop halted a replay

## How it showed

An independent test of the core found it at 917f4ba3. The main thread read `MPI_Wtime` 60,000 times in a static loop, and the sum was sent. One killed rank halted the job.

## Cause

A call's number has 16 bits for the readings since the last other call. Readings in a region went unrecorded when they came near that limit.

## Fix

From there on they all share one number. Each has a receipt, so their order tells them apart, and the next number passes over any that are left.
More bits would have left too few for the calls of a rank that polls for weeks.

A main thread that spins on a clock in a region now makes a receipt for each reading, for as long as it spins.

## Test

`clocks::any_number_of_readings_in_a_parallel_region_is_replayed`.
