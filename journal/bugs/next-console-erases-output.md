# The next console erased output

## How it showed

An independent test of files on NFS found it. A console that took over wrote a stale page over saved lines.

## Cause

It had the journal open for reading, which kept the cache.

## Fix

Readers bypass the cache, and each new writer on NFS appends to a copy of the journal.

## Test

`tests/cases/check build nfs/next-console-erases-output`.
