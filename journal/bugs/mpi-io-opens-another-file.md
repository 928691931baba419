# MPI-IO opened another file, or none

## How it showed

An independent review of commit 7481b8d found it.
With no failure, `MPI_File_open` made another file if the name was in Latin-1 or began with `UFS:`. A Fortran name that ended with `char(0)` failed to
open, and a program that did not look at the code ended with 0 and no file.

## Cause

Every string became UTF-8, with U+FFFD for other bytes. Fortran strings were only trimmed, and prefixes were compared in lower case alone.

## Fix

A file's name stays bytes, also for the file of the shared pointer. A Fortran string ends at its first NUL, and a prefix may have either case. Each is
as under MPICH.

## Cost

None.

## Test

`names_are_bytes_after_a_prefix_of_either_case` in `tests/programs/mpi/files.c`, and `a_name_may_end_as_in_c` in `use_mpi_f08.f90` there. They are run
by `mpi::on_two_ranks_of_one_machine` and the tests beside it.
An independent review opened a name with both a prefix in capitals and text after its NUL.
