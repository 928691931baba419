# A returning console erased output

## How it showed

An independent test of files on NFS found it. A launcher that had lost the file server appended over a later console's lines.

## Cause

NFS 4 had dropped its lock, so the later console did not know of it, and kept the inode.

## Fix

Each writer on NFS takes a new lock file and a new inode. It first deletes earlier drafts, so that a late rename fails too.

## Test

`tests/cases/check build nfs/returning-console-erases-output`.
