! Says why it aborts, as models do.
program unflushed
  use mpi
  implicit none
  integer :: error

  call mpi_init(error)
  print '(a)', 'the model has blown up'
  call mpi_abort(MPI_COMM_WORLD, 3, error)
end program
