# A late write landed after the end

## How it showed

An independent test of files on NFS found it. A link healed after the job had ended with 0, and an old value came back.

## Cause

Nothing can take a request back from a client that is cut off.

## Fix

[Calls in flight](../nfs-calls-in-flight.md): the job ends with a doubt that names the machine and the file. The write can still land.

## Test

`tests/cases/check build nfs/late-write-lands-after-the-end`. It cuts the link while the call is in flight, since no dirty page is left to wait for.
