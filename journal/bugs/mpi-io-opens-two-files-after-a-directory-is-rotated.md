# A collective open gave two files

## How it showed

An independent test of real programs found it. After a directory was renamed and made again, some ranks wrote into the old one's file.

## Cause

Only the last directory of the path was refreshed, under its stale name.

## Fix

[The rule for NFS](../nfs-one-rule.md): the server is asked about each part of a path before that is used.

## Test

`tests/cases/check build nfs/mpi-io-opens-two-files-after-a-directory-is-rotated`.
