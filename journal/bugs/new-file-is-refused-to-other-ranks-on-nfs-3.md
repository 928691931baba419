# A new file was refused to other ranks

## How it showed

An independent test of real programs found it. Ranks that waited for another's file got `EACCES`.

## Cause

Regrow adds `O_EXCL` to a creation, and on NFS 3 the file then has the mode 0 until a second request.

## Fix

A rank that is refused an empty file of that mode waits for up to 3 s.

## Test

`tests/cases/check build nfs/new-file-is-refused-to-other-ranks-on-nfs-3`.
