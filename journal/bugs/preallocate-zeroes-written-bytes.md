# Preallocating zeroed written bytes

## How it showed

An independent test of files on NFS found it. On NFS 3, `MPI_File_preallocate` zeroed one byte in each 4 KiB of another machine's.

## Cause

The C library's stand-in for `fallocate` trusts the cached length.

## Fix

MPI-IO asks the server for the length first.

## Test

`tests/cases/check build nfs/preallocate-zeroes-written-bytes`.
