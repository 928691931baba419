# Reading ahead made later reads stale

## How it showed

An independent test of real programs found it. A rank read zeroes where another had written, and erased those bytes.

## Cause

Regrow read ahead through the client's cache.

## Fix

[The rule for NFS](../nfs-one-rule.md): every regular file is read and written past the cache.

## Test

`tests/cases/check build nfs/read-ahead-makes-later-reads-stale-on-nfs`.
