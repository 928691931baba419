# A lock was refused for that of a rank that had been replaced

## How it showed

An independent tester found it, once [HDF5 had its locks again](hdf5-lock-switched-off.md). A netCDF-4 model opened and closed its files in each step, in an order that barriers decided. One machine was paused for 8 s.
Its rank recovered, and then another rank's `nc_open` failed, in two runs of three. A program that goes on without such a file would have given a wrong answer.

## Cause

A paused process keeps its locks in the kernel. Its successor takes a shared lock again beside it, and later releases that and removes the record. The same is left by a pause just after a lock was taken, or just before it was released.
A call that does not wait, as HDF5's do not, was then refused for a lock that no rank held.

## Fix

A rank that asks for a lock keeps a file in `JOB/holders` locked for as long as its process lives (`files/lock_holders.rs`). If the kernel refuses a call that does not wait, and no record explains that,
the rank, child or script asks again for as long as such a process outlives its place. After five minutes the job halts.

A query with `F_GETLK` still shows the lock of the paused process. Nothing is seen of a process with another copy of the job directory, or if that directory's file system has no locks.

## Cost

Two calls of `fstat` for each try for a lock. A refusal that no record explains costs a second try and some listings of the job directory.
While a replaced process is alive, a call that does not wait may wait for the lock of a child or an outsider too.

## Test

`locks::a_lock_is_not_refused_for_that_of_a_rank_that_has_been_replaced` and the next.
`a_query_does_not_show_the_lock_of_a_rank_that_has_been_replaced` is expected to fail.
