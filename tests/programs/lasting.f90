! Passes mpi_f08 arrays that only their compiler can tell from a copy, or from a pointer to a component.
module lasting
  use mpi_f08
  implicit none
  type :: cell
    integer :: heat, salt
  end type
  integer, target, asynchronous :: got(0:3)
contains
  function counted_from_zero()
    integer, pointer :: counted_from_zero(:)
    counted_from_zero => got
  end function

  subroutine soil_the_stack()
    integer(8), volatile :: words(2048)
    words = 8
  end subroutine

  subroutine exchange(field)
    integer, intent(in) :: field(:)
    integer, allocatable :: wet(:)
    type(cell) :: cells(4)
    type(MPI_Request) :: request
    call MPI_Igather([integer ::], 0, MPI_INTEGER, got, 0, MPI_INTEGER, 0, MPI_COMM_SELF, request)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
    wet = pack(field, field > 0)
    if (MPI_SUBARRAYS_SUPPORTED) call MPI_Irecv(cells%salt, 4, MPI_INTEGER, 0, 1, MPI_COMM_SELF, request)
    call MPI_Irecv(counted_from_zero(), 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request)
    call MPI_Send(wet(1:7:2), 4, MPI_INTEGER, &
                  0, 0, MPI_COMM_SELF)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
    print '(i0, 3i2)', got
    associate (even => wet(2::2))
      call MPI_Allreduce(even(:4), got, 4, MPI_INTEGER, MPI_MAX, MPI_COMM_SELF)
    end associate
    print '(i0, 3i2)', got
  end subroutine
end module

use lasting
integer :: i
call MPI_Init()
call soil_the_stack()
call exchange([(i, i = 1, 100)])
call MPI_Finalize()
end
