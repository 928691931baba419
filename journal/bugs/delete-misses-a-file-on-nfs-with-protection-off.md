# `MPI_File_delete` missed a file

## How it showed

An independent test of MPI calls found it. With protection off it reported that another rank's file did not exist.

## Cause

The client had cached its absence.

## Fix

[The rule for NFS](../nfs-one-rule.md): the server is asked about each part of a path before that is used.

## Test

`tests/cases/check build mpi/delete-misses-a-file-on-nfs-with-protection-off`.
