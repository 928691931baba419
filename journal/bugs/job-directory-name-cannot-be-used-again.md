# A job directory's name could not be used again

## How it showed

An independent test of files on NFS found it. After `mv job job.old`, a new job was refused as having ended.

## Cause

The daemons' machines remembered the old directory.

## Fix

[The rule for NFS](../nfs-one-rule.md): the server is asked about each part of a path before that is used.

## Test

`tests/cases/check build nfs/job-directory-name-cannot-be-used-again`. `tests/emulated/run build stale-caches` checks others of its kind.
