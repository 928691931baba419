! Sends `wet(1:7:2)` as gfortran 13 describes it after `wet = pack(...)`, if an 8 lay on the stack where its span belongs.
! The descriptor is written out, so that any version can build this.
use mpi_f08
use iso_c_binding
implicit none
interface
  subroutine send(buffer, count, datatype, dest, tag, comm, ierror) bind(C, name='mpi_send_f08ts_')
    integer(8) :: buffer(8)
    integer :: count, datatype, dest, tag, comm, ierror
  end subroutine
end interface
integer(8), parameter :: one_dimension_of_integers = 2_8**32 + 2_8**40, span = 8, stride = 2
integer, allocatable :: wet(:)
integer, asynchronous :: got(4)
integer :: i
type(MPI_Request) :: request

call MPI_Init()
wet = [(i, i = 1, 100)]
call MPI_Irecv(got, 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request)
call send([loc(wet), -stride, 4_8, one_dimension_of_integers, span, stride, 1_8, 4_8], &
          4, MPI_INTEGER%MPI_VAL, 0, 0, MPI_COMM_SELF%MPI_VAL, i)
call MPI_Wait(request, MPI_STATUS_IGNORE)
print '(i0, 3(1x, i0))', got
call MPI_Finalize()
end
