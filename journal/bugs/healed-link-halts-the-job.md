# A healed link halted the job

## How it showed

An independent test of files on NFS found it. A late write put an old value back, and the job halted.

## Cause

A repair needs proof that nobody has read the file, and cached reads leave none.

## Fix

[Calls in flight](../nfs-calls-in-flight.md): all reads reach the server, so its time of last access is that proof. The job still halts without it.

## Test

`tests/cases/check build nfs/healed-link-halts-the-job`. It cuts the link while the call is in flight, since no dirty page is left to wait for. `tests/emulated/run build call-in-flight` adds an append.
