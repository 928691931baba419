# A moved rank met stale pages

## How it showed

An independent test of files on NFS found it. A mapping, a child and a page that a neighbour mapped gave old bytes, and a first write put the old page back on the server.

## Cause

Pages were dropped only before a rank's first read, and never if they were mapped.

## Fix

[The rule for NFS](../nfs-one-rule.md): every regular file is read and written past the cache. Before a mapping, the pages are taken out of all others, and dropped.

## Test

`tests/cases/check build nfs/moved-rank-meets-stale-pages`. `tests/emulated/run build stale-caches` checks others of its kind.
