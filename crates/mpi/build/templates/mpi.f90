! Regrow's module `mpi`. Generated from crates/mpi/table and crates/mpi/build/templates.
! Only the .mod file is needed (gfortran -fsyntax-only): the library holds every symbol.
module mpi
  implicit none
  include 'mpif.h'

@INTERFACES@
end module mpi
