# A new file behind a link got `O_DIRECT`

## How it showed

An independent test of [the fix for delegations](no-delegation.md) found it. Opening or writing a new local file through a link on NFS gave `EINVAL`.

## Cause

A name that led nowhere was taken for a new file in the link's own directory.

## Fix

A dangling link is opened with the program's flags alone.

## Test

`tests/cases/check build nfs/link-to-a-new-local-file-cannot-be-opened-on-nfs nfs/link-to-a-new-file-on-ext4-cannot-be-written-on-nfs`
