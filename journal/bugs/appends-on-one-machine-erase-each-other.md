# Appends on one machine erased each other

## How it showed

An independent test of the rule for NFS found it before any release. Three ranks lost 35 of 180 lines.

## Cause

Appends had become direct writes, which take only a shared lock in the client.

## Fix

They go through the cache, after its pages are dropped, and with `O_DSYNC`.

## Test

`tests/cases/check build nfs/appends-on-one-machine-erase-each-other`. `tests/emulated/run build stale-caches` checks others of its kind.
