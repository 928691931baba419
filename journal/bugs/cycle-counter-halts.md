# A program that sent its cycle counts halted at a failure

## How it showed

An independent test of real models found it at 917f4ba3. GROMACS halted at its first failure, since its replay had diverged.
A library that compared `rdtsc` with `gettimeofday` as it was loaded, as UCX does, left a doubt.

## Cause

The instruction was not recorded. A loop that it timed read the calendar more or less often in replay.

## Fix

It [is rewritten](../cycle-counter.md), and reads the job's clock.

## Test

`models/cycle-counter-halts`, `models/calibration-of-a-timer-spoils-a-recovery`, and the two tests in `clocks` that begin with `the_cycle_counter`.
