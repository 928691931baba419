! Regrow's module `mpi_f08`. Generated from crates/mpi/table and crates/mpi/build/templates.
! Only the .mod files are needed: the library holds every symbol. The modules
! are divided and named as MPICH's are, so that programs compiled with either want the same symbols.

! gfortran passes a section such as cells%salt as a copy that ends with the call. From version 12 the library can tell.
#if defined(__GFORTRAN__) && __GNUC__ >= 12
@CHECKED@
#endif

@TYPES@

module mpi_f08_compile_constants
  use mpi_f08_types
  implicit none

  integer, parameter :: MPI_STATUS_SIZE = 5, MPI_SOURCE = 3, MPI_TAG = 4, MPI_ERROR = 5
#ifdef __GFORTRAN__
  logical, parameter :: MPI_SUBARRAYS_SUPPORTED = .false.
#else
  logical, parameter :: MPI_SUBARRAYS_SUPPORTED = .true.
#endif
  logical, parameter :: MPI_ASYNC_PROTECTS_NONBLOCKING = .true.
@CONSTANTS@
end module mpi_f08_compile_constants

! The library knows these by their addresses.
module mpi_f08_link_constants
  use, intrinsic :: iso_c_binding, only: c_int
  use mpi_f08_types
  implicit none
  private :: c_int

  type(MPI_Status), bind(C, name="MPIR_F08_MPI_STATUS_IGNORE_OBJ"), target :: MPI_STATUS_IGNORE
  type(MPI_Status), bind(C, name="MPIR_F08_MPI_STATUSES_IGNORE_OBJ"), target :: MPI_STATUSES_IGNORE(1)
  integer(c_int), bind(C, name="MPIR_F08_MPI_IN_PLACE"), target :: MPI_IN_PLACE
  integer(c_int), bind(C, name="MPIR_F08_MPI_BOTTOM"), target :: MPI_BOTTOM
  integer, target :: MPI_UNWEIGHTED(1), MPI_WEIGHTS_EMPTY(1), MPI_ERRCODES_IGNORE(1), MPI_BUFFER_AUTOMATIC
  character, target :: MPI_ARGV_NULL(1), MPI_ARGVS_NULL(1, 1)
end module mpi_f08_link_constants

module mpi_f08
  use, intrinsic :: iso_c_binding, only: c_ptr
  use mpi_f08_types
  use mpi_f08_compile_constants
  use mpi_f08_link_constants
  implicit none
  private :: c_ptr

  abstract interface
    subroutine MPI_User_function(invec, inoutvec, len, datatype)
      import
      type(c_ptr), value :: invec, inoutvec
      integer :: len
      type(MPI_Datatype) :: datatype
    end subroutine
    subroutine MPI_User_function_c(invec, inoutvec, len, datatype)
      import
      type(c_ptr), value :: invec, inoutvec
      integer(MPI_COUNT_KIND) :: len
      type(MPI_Datatype) :: datatype
    end subroutine
    subroutine MPI_Grequest_query_function(extra_state, status, ierror)
      import
      integer(MPI_ADDRESS_KIND) :: extra_state
      type(MPI_Status) :: status
      integer :: ierror
    end subroutine
    subroutine MPI_Grequest_free_function(extra_state, ierror)
      import
      integer(MPI_ADDRESS_KIND) :: extra_state
      integer :: ierror
    end subroutine
    subroutine MPI_Grequest_cancel_function(extra_state, complete, ierror)
      import
      integer(MPI_ADDRESS_KIND) :: extra_state
      logical :: complete
      integer :: ierror
    end subroutine
@CALLBACKS@
  end interface

  procedure(MPI_Comm_copy_attr_function) :: MPI_COMM_DUP_FN, MPI_COMM_NULL_COPY_FN
  procedure(MPI_Type_copy_attr_function) :: MPI_TYPE_DUP_FN, MPI_TYPE_NULL_COPY_FN
  procedure(MPI_Win_copy_attr_function) :: MPI_WIN_DUP_FN, MPI_WIN_NULL_COPY_FN
  procedure(MPI_Comm_delete_attr_function) :: MPI_COMM_NULL_DELETE_FN
  procedure(MPI_Type_delete_attr_function) :: MPI_TYPE_NULL_DELETE_FN
  procedure(MPI_Win_delete_attr_function) :: MPI_WIN_NULL_DELETE_FN
  external :: MPI_CONVERSION_FN_NULL

@INTERFACES@
end module mpi_f08

! For mpifort: the positions of each procedure's buffers. A star marks one that is used after the call has returned.
@BUFFERS@
