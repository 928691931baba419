# A rank that moved back followed stale names

## How it showed

An independent test of files on NFS found it. A rank destroyed its previous restart file after it had returned to its first machine.

## Cause

That machine still had the names from the rank's first stay.

## Fix

[The rule for NFS](../nfs-one-rule.md): the server is asked about each part of a path before that is used.

## Test

`tests/cases/check build nfs/moved-back-rank-follows-stale-names`.
