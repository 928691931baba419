! A halo code with a profiler built in, as ocean models have. Each step exchanges ten fields with four neighbours,
! and reads CPU_TIME before and after each exchange. Rank 0 prints its timers' totals, which reach no message.
!
! usage: timers -w WORK_PER_EXCHANGE -m MIB_OF_STATE -s STEPS
program timers
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use mpi
  implicit none
  interface
    subroutine stopwatch_lap() bind(c)
    end subroutine
  end interface

  integer, parameter :: fields = 10, neighbours = 4, words = 118, steps_per_reduction = 100
  integer(int64), allocatable :: state(:)
  integer(int64) :: digest, combined, cells, cursor = 0, i
  integer :: neighbour(neighbours), rank, work, step, field, ierror
  real(real64) :: before, after, exchanging = 0, computing = 0

  call MPI_Init(ierror)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierror)
  call find_neighbours()
  work = option('-w')
  cells = option('-m') * 2_int64**17
  allocate (state(0:cells - 1))
  digest = rank + 1
  do i = 0, cells - 1
    digest = mix(digest)
    state(i) = digest
  end do

  call MPI_Barrier(MPI_COMM_WORLD, ierror)
  call stopwatch_lap()
  call cpu_time(after)
  do step = 1, option('-s')
    do field = 1, fields
      call compute()
      call cpu_time(before)
      computing = computing + (before - after)
      call exchange()
      call cpu_time(after)
      exchanging = exchanging + (after - before)
    end do
    if (mod(step, steps_per_reduction) == 0) then
      call MPI_Allreduce(digest, combined, 1, MPI_INTEGER8, MPI_BXOR, MPI_COMM_WORLD, ierror)
      digest = ieor(mix(digest), combined)
      call cpu_time(after)
    end if
    call stopwatch_lap()
  end do

  do i = 0, cells - 1
    digest = mix(ieor(digest, state(i)))
  end do
  call MPI_Reduce(digest, combined, 1, MPI_INTEGER8, MPI_BXOR, 0, MPI_COMM_WORLD, ierror)
  if (rank == 0) print '("TIMERS exchange=", f0.4, " compute=", f0.4, /, "RESULT timers ", z16.16)', exchanging, computing, combined
  call MPI_Finalize(ierror)

contains

  ! Fortran's integers may not overflow, so this shifts, and adds only what is short.
  pure integer(int64) function mix(x)
    integer(int64), intent(in) :: x
    mix = ieor(x, shiftl(x, 13))
    mix = ieor(mix, shiftr(mix, 7))
    mix = ieor(shiftl(mix, 17), shiftr(mix, 2) + shiftr(x, 3) + 1)
  end function

  integer function option(name)
    character(*), intent(in) :: name
    character(32) :: word
    integer :: n
    do n = 1, command_argument_count() - 1, 2
      call get_command_argument(n, word)
      if (word /= name) cycle
      call get_command_argument(n + 1, word)
      read (word, *) option
      return
    end do
    error stop 'usage: timers -w WORK_PER_EXCHANGE -m MIB_OF_STATE -s STEPS'
  end function

  ! The grid is periodic, and direction d is the opposite of 5 - d.
  subroutine find_neighbours()
    integer :: ranks, sides(2)
    call MPI_Comm_size(MPI_COMM_WORLD, ranks, ierror)
    sides = 0
    call MPI_Dims_create(ranks, 2, sides, ierror)
    neighbour = modulo(rank / sides(2) + [-1, 0, 0, 1], sides(1)) * sides(2) + modulo(rank + [0, -1, 1, 0], sides(2))
  end subroutine

  subroutine compute()
    integer :: n
    do n = 1, work
      digest = mix(ieor(digest, state(cursor)))
      state(cursor) = digest
      cursor = cursor + 1
      if (cursor == cells) cursor = 0
    end do
  end subroutine

  subroutine exchange()
    integer(int64), asynchronous :: incoming(words, neighbours), outgoing(words, neighbours)
    integer :: requests(2 * neighbours), d, n
    do d = 1, neighbours
      call MPI_Irecv(incoming(1, d), words, MPI_INTEGER8, neighbour(d), 5 - d, MPI_COMM_WORLD, requests(d), ierror)
    end do
    do d = 1, neighbours
      outgoing(:, d) = [(ieor(digest, state(mod(cursor + d + n, cells))), n = 1, words)]
      call MPI_Isend(outgoing(1, d), words, MPI_INTEGER8, neighbour(d), d, MPI_COMM_WORLD, requests(neighbours + d), ierror)
    end do
    call MPI_Waitall(size(requests), requests, MPI_STATUSES_IGNORE, ierror)
    do d = 1, neighbours
      do n = 1, words
        digest = mix(ieor(digest, incoming(n, d)))
      end do
    end do
  end subroutine

end program
