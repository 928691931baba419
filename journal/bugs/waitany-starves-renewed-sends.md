# MPI_Waitany starves all sends but the first

## How it showed

An independent test of the core kept one `MPI_Isend` open to each of four workers, and renewed the one that `MPI_Waitany` returned. All 1,000 went to the first. MPICH gave each about 250.

## Cause

A standard send is complete at once, and has the shared handle `SENT`. That has no entry in which to count how often it was passed over, so the lowest index always wins (`mpi/src/request/complete.rs`).

## Still open

There was no time for a fix. The choice could rotate by a count of calls, which replay repeats. The manual's "No request starves" does not hold for such sends.

## Test

`mpi::known_issue_waitany_returns_each_of_several_sends_that_are_renewed` is expected to fail.
