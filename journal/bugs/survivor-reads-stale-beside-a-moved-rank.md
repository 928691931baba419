# A survivor read stale bytes beside a moved rank

## How it showed

An independent test of files on NFS found it. A rank that opened, read and closed a file got old contents.

## Cause

Its new neighbour kept that file open for writing, which ends the client's check at each opening.

## Fix

[The rule for NFS](../nfs-one-rule.md): every regular file is read and written past the cache.

## Test

`tests/cases/check build nfs/survivor-reads-stale-beside-a-moved-rank`. `tests/emulated/run build stale-caches` checks others of its kind.
