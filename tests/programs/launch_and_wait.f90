! Rank 0 starts a command and does not wait for it. That ends only once the rank is inside an MPI call, which lasts
! until there is a file called `stop`.
program launch_and_wait
  use mpi
  implicit none
  integer :: rank, error, unit, request, word = 0
  logical :: is_there = .false.
  call mpi_init(error)
  call mpi_comm_rank(mpi_comm_world, rank, error)
  if (rank == 0) then
    call execute_command_line('until [ -e ready ] || [ ! -e "$PWD" ]; do sleep 0.1; done; echo $$ >>pid', wait=.false.)
    ! The send is the last that it begins, however long it then takes to come to the wait.
    call mpi_irecv(word, 1, mpi_integer, 1, 0, mpi_comm_world, request, error)
    call mpi_send(rank, 1, mpi_integer, 1, 0, mpi_comm_world, error)
    call mpi_wait(request, mpi_status_ignore, error)
  else
    call mpi_recv(word, 1, mpi_integer, 0, 0, mpi_comm_world, mpi_status_ignore, error)
    open(newunit=unit, file='ready')
    do while (.not. is_there)
      call sleep(1)
      inquire(file='stop', exist=is_there)
    end do
    call mpi_send(word, 1, mpi_integer, 0, 0, mpi_comm_world, error)
  end if
  call mpi_finalize(error)
end program
