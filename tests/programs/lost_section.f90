! Says whether a section of components has its own address in mpi_f08, and whether a nonblocking receive reaches it.
use mpi_f08
implicit none
type :: cell
  integer :: heat, salt
end type
type(cell), asynchronous :: cells(6) = cell(0, 0)
integer(MPI_ADDRESS_KIND) :: first, whole
type(MPI_Request) :: request

call MPI_Init()
call MPI_Get_address(cells(1)%salt, first)
call MPI_Get_address(cells%salt, whole)
call MPI_Irecv(cells%salt, 6, MPI_INTEGER, 0, 0, MPI_COMM_SELF, request)
call MPI_Send([1, 2, 3, 4, 5, 6], 6, MPI_INTEGER, 0, 0, MPI_COMM_SELF)
call MPI_Wait(request, MPI_STATUS_IGNORE)
print '(l1, l2)', first == whole, any(cells%salt /= 0)
call MPI_Finalize()
end
