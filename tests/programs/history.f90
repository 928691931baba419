! Writes each step's history with asynchronous='yes', which gfortran leaves to a thread. It goes on until there is a file `stop`.
program history
  use iso_fortran_env, only: int64, output_unit
  use mpi
  implicit none
  integer(int64), asynchronous :: field(10000)
  integer :: error, rank, step, unit, exchange
  real(8) :: began
  logical :: ends
  character(16) :: name

  call mpi_init(error)
  call mpi_comm_rank(mpi_comm_world, rank, error)
  write (name, '(a, i0)') 'history.', rank
  open (newunit=unit, file=name, form='unformatted', access='stream', asynchronous='yes')
  do step = 1, huge(step) - 1
    began = mpi_wtime()
    wait (unit)
    ! This looks at every unit, so none may be busy.
    inquire (file='stop', exist=ends)
    field = step
    write (unit, asynchronous='yes') field
    do exchange = 1, 100
      call mpi_allreduce(mpi_in_place, ends, 1, mpi_logical, mpi_lor, mpi_comm_world, error)
    end do
    if (rank == 0) print '(a, i0, a, f12.9)', 'step ', step, ' took ', mpi_wtime() - began
    flush (output_unit)
    if (ends) exit
  end do
  close (unit)
  call mpi_finalize(error)
end program
