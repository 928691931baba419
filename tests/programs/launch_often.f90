! Rank 0 starts three commands in turn, and waits for none. Rank 1 sees each go: two while rank 0 sleeps, and one while
! it waits in MPI. Then `ready` is made, and the ranks go on until there is a file called `stop`.
program launch_often
  use mpi
  implicit none
  integer :: rank, error, unit, turn
  logical :: is_there
  character :: name
  call mpi_init(error)
  call mpi_comm_rank(mpi_comm_world, rank, error)
  do turn = 1, 3
    write (name, '(i1)') turn
    if (rank == 0) then
      print '(a)', 'before'
      flush(6)
      call execute_command_line('sleep 0.2; echo once; echo once >>log; echo $$ >pid' // name, wait=.false.)
      is_there = turn == 2
      do while (.not. is_there)
        call sleep(1)
        inquire(file='gone' // name, exist=is_there)
      end do
    else
      call execute_command_line('until [ -s pid' // name // ' ] && [ ! -e /proc/$(cat pid' // name // ') ] || ' // &
        '[ ! -e "$PWD" ]; do sleep 0.05; done; touch gone' // name)
    end if
    call mpi_barrier(mpi_comm_world, error)
    call mpi_barrier(mpi_comm_world, error)
  end do
  if (rank == 1) open(newunit=unit, file='ready')
  do
    if (rank == 1) call sleep(1)
    if (rank == 1) inquire(file='stop', exist=is_there)
    call mpi_bcast(is_there, 1, mpi_logical, 1, mpi_comm_world, error)
    if (is_there) exit
  end do
  call mpi_finalize(error)
end program
