! Keeps a running total in a scratch unit, which it opens before MPI_Init.
program early_scratch
  use mpi
  integer :: rank, step, total
  logical :: may_go
  open (10, status='scratch', form='unformatted')
  call MPI_Init(ierror)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierror)
  write (10) 0
  do step = 1, 10
    rewind 10; read (10) total
    rewind 10; write (10) total + step; flush 10
    if (rank == 0 .and. step == 5) print '(a)', 'waiting'
    flush 6
    do while (rank == 0 .and. step == 5)
      inquire (file='go', exist=may_go)
      if (may_go) exit
      call sleep(1)
    end do
    call MPI_Barrier(MPI_COMM_WORLD, ierror)
  end do
  print '(a, i0)', 'total ', total
  call MPI_Finalize(ierror)
end
