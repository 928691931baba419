# A deleted open file on NFS halted the job

## How it showed

An independent test of files on NFS found it. A rank deleted a file after it had communicated, went on using it, and was killed.

## Cause

Nothing proves on NFS that no other process has the file, so it is not treated as memory. And the client's hidden name for it goes with the process.

## Fix

The rank renames the file to a hidden name of its own, and deletes that when it closes the file or ends. Both are ordinary changes, which a successor finishes and a resume takes back.

## Test

`tests/cases/check build nfs/deleted-open-file-halts-the-job nfs/deleted-open-file-is-left-by-a-lost-machine`
