! Like exchanges.c, pingpong.c and allreduce.c, through the module mpi_f08 and with reals.
!
! usage: exchanges NAME -s REPEATS -b LARGEST -p SIZE...
program exchanges
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use mpi_f08
  implicit none
  interface
    subroutine take_own_core(rank) bind(c)
      integer, value :: rank
    end subroutine
    subroutine usleep(microseconds) bind(c)
      integer, value :: microseconds
    end subroutine
  end interface
  integer, parameter :: steps(*) = [1, -1, 5, -5]
  integer, allocatable :: sizes(:)
  real(real64), allocatable, asynchronous :: sent(:, :), got(:, :)
  real(real64) :: digest, total, start
  character(32) :: name, word
  integer :: rank, ranks, most_repeats, largest, n, i, words, repeats, turn

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  call get_command_argument(1, name)
  call get_command_argument(3, word)
  read (word, *) most_repeats
  call get_command_argument(5, word)
  read (word, *) largest
  allocate (sizes(command_argument_count() - 6))
  do n = 1, size(sizes)
    call get_command_argument(6 + n, word)
    read (word, *) sizes(n)
  end do
  digest = rank
  call take_own_core(rank)
  ! The ranks connect.
  words = 512
  allocate (sent(words, ranks + size(steps)), got(words, ranks + size(steps)), source=0d0)
  do turn = 1, 200
    call operate(modulo(turn, ranks))
    call usleep(2500)
  end do
  deallocate (sent, got)
  do n = 1, count(sizes <= largest)
    words = sizes(n) / 8
    allocate (sent(words, merge(ranks, size(steps), name == 'alltoall')))
    allocate (got(words, merge(ranks, size(steps), name == 'alltoall' .or. name == 'gather')), source=0d0)
    ! Sums of whole numbers do not depend on their order.
    do i = 1, words
      sent(i, :) = mod(i + 31 * rank, 1009)
    end do
    repeats = 10 + int(most_repeats * 32768_int64 / (32768 + sizes(n)))
    do turn = -repeats / 10, repeats - 1
      if (turn == 0) start = MPI_Wtime()
      sent(1, :) = digest
      call operate(modulo(turn, ranks))
      digest = mod(3 * digest + sum(got(1, :)) + sum(got(words, :)), 1000003d0)
    end do
    if (rank == 0) print '(a, i0, f14.3)', 'SIZE ', sizes(n), (MPI_Wtime() - start) / repeats * merge(5d5, 1d6, name == 'pingpong')
    digest = mod(digest + sum(got), 1000003d0)
    deallocate (sent, got)
  end do
  call MPI_Reduce(digest, total, 1, MPI_REAL8, MPI_SUM, 0, MPI_COMM_WORLD)
  if (rank == 0) print '(a, i0)', 'RESULT ', int(total, int64)
  call MPI_Finalize()

contains

  subroutine operate(root)
    integer, intent(in) :: root
    type(MPI_Request) :: requests(2 * size(steps))
    integer :: k

    select case (name)
    case ('pingpong')
      if (rank == 0) call MPI_Send(got, words, MPI_REAL8, 1, 0, MPI_COMM_WORLD)
      call MPI_Recv(got, words, MPI_REAL8, 1 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
      got(words, 1) = mod(got(words, 1) + digest, 1009d0)
      if (rank == 1) call MPI_Send(got, words, MPI_REAL8, 0, 0, MPI_COMM_WORLD)
    case ('halo')
      do k = 1, size(steps)
        call MPI_Irecv(got(:, k), words, MPI_REAL8, modulo(rank - steps(k), ranks), k, MPI_COMM_WORLD, requests(2 * k))
      end do
      do k = 1, size(steps)
        call MPI_Isend(sent(:, k), words, MPI_REAL8, modulo(rank + steps(k), ranks), k, MPI_COMM_WORLD, requests(2 * k - 1))
      end do
      call MPI_Waitall(size(requests), requests, MPI_STATUSES_IGNORE)
    case ('allreduce')
      call MPI_Allreduce(sent, got, words, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)
    case ('broadcast')
      call MPI_Bcast(sent, words, MPI_REAL8, root, MPI_COMM_WORLD)
      got(1, 1) = sent(1, 1) + sent(words, 1)
    case ('gather')
      call MPI_Gather(sent, words, MPI_REAL8, got, words, MPI_REAL8, root, MPI_COMM_WORLD)
    case ('alltoall')
      call MPI_Alltoall(sent, words, MPI_REAL8, got, words, MPI_REAL8, MPI_COMM_WORLD)
    case default
      error stop 'there is no such exchange'
    end select
  end subroutine
end program
