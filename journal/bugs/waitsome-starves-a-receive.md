# `MPI_Waitsome` and `MPI_Testsome` starved a receive

## How it showed

An independent review of commit 7481b8d found it.
With no failure, a rank that streamed with `MPI_Isend`, and waited for that send or for the word to stop, never saw the word. The standard demands
that these two calls are fair.

## Cause

To save receipts, the pending requests were not looked at if any request was known to be complete, as every standard send is. Collectives in the
background starved likewise, and so did `MPI_Waitany` and `MPI_Testany`.

## Fix

Each request counts the calls that have returned others. Once a count is too high for an array that is merely being used up, the call advances the
collectives, tests all pending requests, and returns the longest waiting first. The counts depend only on what the program was told, so replay asks at
the same points.

## Cost

A loop that renews its sends makes a poll, and so a receipt, in every other call for some. A request that stays pending through many calls causes one
poll in every 64 or more. An exchange that uses up its array makes no more receipts than before. This was not measured.

## Test

`renewed_requests_do_not_starve_another` in `tests/programs/mpi/requests.c`. It is run by `mpi::on_two_ranks_of_one_machine` and the tests beside it.
An independent review killed ranks that streamed through all four calls beside persistent and wildcard receives and a collective, and found no orphan.
