# Opening a file made its later reads stale

## How it showed

An independent test of files on NFS found it. With no failure, Fortran ranks read zeroes for each other's records, and erased them, with exit code 0.

## Cause

Regrow's digest of a possible input read the whole file through the cache, which a client keeps while the file is open for writing.

## Fix

[The rule for NFS](../nfs-one-rule.md): every regular file is read and written past the cache.

## Test

`tests/cases/check build nfs/opening-a-file-makes-its-later-reads-stale`. `tests/emulated/run build stale-caches` checks others of its kind.
