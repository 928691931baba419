module mpi_f08_types
  use, intrinsic :: iso_c_binding, only: c_int
  implicit none
  private :: c_int

  integer, parameter :: MPI_ADDRESS_KIND = 8, MPI_OFFSET_KIND = 8, MPI_COUNT_KIND = 8, MPI_INTEGER_KIND = 4
  integer(merge(4, -1, kind(0) == 4)), parameter, private :: default_integers_must_have_4_bytes = 0

  type, bind(C) :: MPI_Status
    integer(c_int) :: count_lo, count_hi_and_cancelled, MPI_SOURCE, MPI_TAG, MPI_ERROR
  end type

@TYPES@
contains
@OPERATORS@
end module mpi_f08_types
