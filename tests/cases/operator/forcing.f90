! Rank 0 adds up 100 records of its forcing, one in each step. It opens the file if that is not open yet.
program forcing
  use mpi
  use iso_c_binding
  implicit none
  interface
    subroutine usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end subroutine
  end interface
  integer :: error, rank, step, unit, record, total = 0
  logical :: is_open
  character(16) :: action
  call mpi_init(error)
  call mpi_comm_rank(mpi_comm_world, rank, error)
  call get_command_argument(1, action)
  do step = 1, 100
    if (rank == 0) then
      inquire(file='input', opened=is_open)
      if (.not. is_open) open(newunit=unit, file='input', status='old', action=action)
      read(unit, *) record
      total = total + record
      print '(a,i0,a,i0)', 'step ', step, ' total ', total
    end if
    call usleep(80000)
    call mpi_barrier(mpi_comm_world, error)
  end do
  call mpi_finalize(error)
end program
