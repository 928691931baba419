# A scratch file moved from NFS to a small disk

## How it showed

An independent test of real programs found it. After a killed rank, the program got `ENOSPC`, and ended with a wrong sum.

## Cause

NFS has no `O_TMPFILE`, so the file was made again in `/var/tmp`.

## Fix

On NFS it is created under a random name, and unlinked.

## Test

`tests/cases/check build nfs/scratch-file-moves-from-nfs-to-a-small-disk`.
