# A healed link erased later records

## How it showed

An independent test of files on NFS found it. Records that were each written once were gone, with exit code 0.

## Cause

The old machine sent its whole dirty page.

## Fix

[The rule for NFS](../nfs-one-rule.md): every regular file is read and written past the cache. A late write then has only its own bytes.

## Test

`tests/cases/check build nfs/healed-link-erases-later-records`. It cuts the link while the call is in flight, since no dirty page is left to wait for.
