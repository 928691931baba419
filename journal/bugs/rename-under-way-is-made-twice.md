# A rename that was under way was made twice

## How it showed

An independent test of files on NFS found it. The program got `ENOENT` for a rename that had succeeded.

## Cause

The successor looked at the name before it asked about the directory.

## Fix

[The rule for NFS](../nfs-one-rule.md): the server is asked about each part of a path before that is used.

## Test

`tests/cases/check build nfs/rename-under-way-is-made-twice`.
