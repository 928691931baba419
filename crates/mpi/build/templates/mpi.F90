! Regrow's module `mpi`. Generated from crates/mpi/table and crates/mpi/build/templates.
! Only the .mod file is needed: the library holds every symbol.
@TYPES@

module mpi
  use mpi_f08_types, only: MPI_Status, operator(==), operator(/=)
@HANDLES@
  implicit none
  include 'mpif.h'
  integer(merge(4, -1, kind(0) == 4)), parameter, private :: default_integers_must_have_4_bytes = 0

@INTERFACES@
end module mpi
