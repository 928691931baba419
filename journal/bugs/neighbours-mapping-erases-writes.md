# A neighbour's mapping erased writes

## How it showed

An independent test of the rule for NFS found it before any release. Of 200 bytes, 78 were left.

## Cause

A page that another rank stored into was written back over direct writes.

## Fix

A machine writes through its cache to a file that the job has mapped for writing there.

## Test

`tests/cases/check build nfs/neighbours-mapping-erases-writes`.
