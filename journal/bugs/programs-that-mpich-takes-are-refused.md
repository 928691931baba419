# Programs that work under MPICH were refused

## How it showed

An independent review of commit 7481b8d found it.
A message with a count of 0 and `MPI_DATATYPE_NULL`, or a negative color in `MPI_Comm_split`, aborted the job. A Fortran program that passed a
`type(MPI_Comm)` as `class(*)` did not link, and one that sent `a(indices)` did not compile with Regrow's `mpi_f08`.

## Cause

The first two are errors by the standard that MPICH lets through. The library lacked gfortran's tables for the derived types, and the module declared
the buffers of blocking calls `asynchronous` too.

## Fix

Both arguments are accepted. The library exports a table, a default value and a copying function for each handle and for the status. Only buffers that
outlive their call are `asynchronous`.

## Cost

None.

## Test

`a_color_may_be_negative_and_an_empty_message_needs_no_datatype` in `tests/programs/mpi/communicators.c`, and
`mpi::fortran_may_pass_a_handle_as_any_type_and_send_a_vector_subscript`.
An independent review gave the null datatype to eleven kinds of call, and compared seven of them with MPICH. None that MPICH takes was refused.
