! Receives into a field that is counted from LOW, which a function returns as a pointer. No copy is made.
program accessor
  use mpi_f08
  implicit none
  real(8), allocatable, target, asynchronous :: salt(:)
  real(8) :: sent(6) = [1, 2, 3, 4, 5, 6]
  type(MPI_Request) :: request
  integer :: rank
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  allocate(salt(LOW:LOW + 5))
  call MPI_Irecv(field(), 6, MPI_REAL8, 1 - rank, 0, MPI_COMM_WORLD, request)
  call MPI_Send(sent, 6, MPI_REAL8, 1 - rank, 0, MPI_COMM_WORLD)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  if (any(salt /= sent)) error stop 3
  call MPI_Finalize()
contains
  function field()
    real(8), pointer :: field(:)
    field => salt
  end function
end program
