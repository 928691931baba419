# A moved rank followed stale names

## How it showed

An independent test of files on NFS found it. After a loss, a drain or a resume, a rank's output destroyed its previous restart file, with exit code 0.

## Cause

Its new machine remembered names from before the rank had rotated them.

## Fix

[The rule for NFS](../nfs-one-rule.md): the server is asked about each part of a path before that is used.

## Test

`tests/cases/check build nfs/moved-rank-follows-stale-names`. `tests/emulated/run build stale-caches` checks others of its kind.
