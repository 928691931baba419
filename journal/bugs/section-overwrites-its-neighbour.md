# A receive into an array section overwrote the rest of it

## How it showed

An independent review of commit 7481b8d found it.
With no failure, two receives of `mpi_f08` into `a(1, 5:)` and `a(1, 1:)`, of four items each, left zeros where the first had put its data. What the
program stored in the rest of such a section meanwhile was lost too.

## Cause

A section that is not contiguous gets a contiguous copy, and all of that was copied back when the operation completed.

## Fix

The section keeps what its copy held at first, and only the bytes that differ from that are copied back. A byte that the operation wrote with its old
value needs no copying, since nothing else may change it meanwhile.

## Cost

A second temporary copy, and a comparison, for each section that is not contiguous and is written. This was not measured.

## Test

`sections_longer_than_their_messages` in `tests/programs/mpi/use_mpi_f08.f90`. It is run by `mpi::on_two_ranks_of_one_machine` and the tests beside
it.
An independent review tried persistent, reversed and character sections, `MPI_IN_PLACE`, and split and nonblocking reads of files.
