# Replay did not fill a receive that the program never waits for

## How it showed

An independent review of commit 7481b8d found it.
A program freed an `MPI_Irecv`, and knew that the data had come by a later message of the same source. After one kill the job
ended with code 0 and a wrong sum. A forgotten `MPI_Wait` did the same.

## Cause

A delivery that fitted its forecast was repeated only when the program waited for it, or when it was in the way of a receive that
was posted later. A live rank takes each stream in order, and so had filled it earlier.

## Fix

A complete request remembers its place in its source's stream. Before a wait in replay returns it, every posted receive that accepts
an earlier message there is given its match, by its receipt or its forecast. If it has neither, no predecessor let anything out
beyond this wait, and the rank breaks new ground. That holds for a receive with a forecast, for one with a receipt, and for the
acknowledgement of a synchronous send. Probes already did so.

## Cost

Two more words in each request, and one comparison in each replayed wait. Neither was measured. No receipt is added.

## Test

`a_receive_that_is_never_waited_for_is_filled_as_early_as_it_was_the_first_time`, in `crates/protocol/tests/engine`.
An independent review tried freed receives, small and large, whose arrival was learnt by a test, a probe, a matched probe, `MPI_Waitany`, `MPI_Request_get_status` or on another communicator, with two kills.
