# A late append lands at the new end of its file

## How it showed

The emulated test `call-in-flight` ended with 0 and wrong files once, at a load of over 100. Holding the call for 12 s before the cut then gave `abcb` for `abc`.

## Cause

[The watch](../nfs-calls-in-flight.md) takes an append for a write at the end that its client knew. If the client's attributes have expired, the call waits in its question for the length instead.
When the link heals, it appends at the new end, which nothing watches. That is from reading Linux, and agrees with the 12 s.

## Still open

There was no time for a fix. One could give the write its offset, and keep the appends of one machine apart by a lock. Or the watch could look for unclaimed bytes beyond the old end, and leave a doubt.

## Test

The case `nfs/late-append-lands-at-the-new-end` is expected to fail. `call-in-flight` now caches attributes for ten minutes, so that load no longer decides which of the two it tests.
