! What must compile and link with Regrow's own modules, as it does with MPICH's.
program any_type
  use mpi_f08
  implicit none
  class(*), allocatable :: kept, other
  type(MPI_Comm) :: comm
  type(MPI_Status) :: status, copy
  integer :: numbers(4) = [1, 2, 3, 4], heard(2), rank, ranks
  call MPI_Init()
  call MPI_Comm_dup(MPI_COMM_WORLD, comm)
  allocate (other, source=MPI_COMM_SELF)
  call keep(comm)
  if (.not. same_type_as(kept, other) .or. storage_size(kept) /= storage_size(comm)) error stop 'communicator'
  call MPI_Comm_rank(transfer(kept, comm), rank)
  call MPI_Comm_size(comm, ranks)
  call MPI_Sendrecv(numbers([4, 1]), 2, MPI_INTEGER, rank, 7, heard, 2, MPI_INTEGER, rank, 7, comm, status)
  if (any(heard /= [4, 1])) error stop 'vector subscript'
  call keep(status)
  copy = transfer(kept, copy)
  if (same_type_as(kept, other) .or. copy%MPI_TAG /= 7) error stop 'status'
  if (rank == 0) print '(a,i0,a)', 'PASS any_type on ', ranks, ' ranks'
  call MPI_Finalize()
contains
  subroutine keep(thing)
    class(*), intent(in) :: thing
    if (allocated(kept)) deallocate (kept)
    allocate (kept, source=thing)
  end subroutine
end program
