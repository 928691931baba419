# `external32` gave `MPI_WCHAR` four bytes

## How it showed

Found by an independent test of the MPI library. The standard gives it two bytes, so another MPI could not read the file.

## Cause

It had the element of a 32-bit integer.

## Fix

It has its own element, so `MPI_Pack_external` gives two bytes. **Still open:** a file's view cannot change an element's size, so there it ends the job, as `MPI_LONG` does.

## Test

The case `mpi/external32-gives-wchar-four-bytes`. `known_issue_a_long_is_written_in_external32` is expected to fail.
