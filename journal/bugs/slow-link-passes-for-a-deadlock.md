# A slow link passed for a deadlock

## How it showed

In an independent test of links that are slow or drop large packets, the console reported a deadlock, and the job then went on.

## Cause

Every rank had waited for 15 s, and only sends that waited for the loggers were an excuse.

## Fix

So are bytes for which a receiver has room, and which it has not confirmed.

## Test

`deadlocks::messages_that_the_network_holds_up_are_no_deadlock`.
