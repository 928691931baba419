# A truncation that was under way was skipped

## How it showed

An independent test of files on NFS found it. A file kept its old tail after a lost machine.

## Cause

The successor saw a cached length of 0, and took the call for made.

## Fix

[The rule for NFS](../nfs-one-rule.md): the server is asked about each part of a path before that is used.

## Test

`tests/cases/check build nfs/truncation-under-way-is-skipped`. Its machine now reboots before the job ends. Until then the truncation [could still land](../nfs-calls-in-flight.md), and the job would end with a doubt.
