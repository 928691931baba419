# `MPI_File_set_size` did nothing

## How it showed

An independent test of files on NFS found it. The call succeeded, and the file kept its length.

## Cause

The client skips a truncation to the length that it has cached.

## Fix

MPI-IO asks the server for the length first.

## Test

`tests/cases/check build nfs/set-size-does-nothing`.
