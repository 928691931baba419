# The job's own write was taken for an outsider's

## How it showed

An independent test of files on NFS found it. Two ranks locked parts of one file, and one killed rank halted the job.

## Cause

A claim ended before its write was synced. The server stamped the file later, and no claim explained that.

## Fix

On NFS a write has arrived when it returns. On other file servers a rank that has a lock syncs before it ends a claim.

## Test

`tests/cases/check build nfs/own-write-is-taken-for-an-outsiders`. It passes if no write is ever left in the cache and all four jobs succeed.
