# A synchronous send to oneself was incomplete after a recovery

## How it showed

Under an independent test's storm of kills, `MPI_Test` called an `MPI_Issend` to the rank itself incomplete, after its receive had returned.

## Cause

The delivery's receipt was saved, and that of its acknowledgement was not. So replay returned from the receive, and went on by its forecasts, with the acknowledgement still owed.

## Fix

A live rank acknowledges before it returns the message. So a replay that has no receipt of that breaks new ground there.

## Test

`a_synchronous_send_is_acknowledged_before_its_receive_returns_though_that_receipt_was_lost`.
