! Sends and receives arrays of every kind through mpi_f08, and compares each with what Fortran itself makes of it.
! It is built by each compiler that there is, since they describe arrays in different ways.
#if !defined(__flang__) || __flang_major__ >= 20
#define HAS_ASSUMED_RANK
#endif
program sections
  use mpi_f08
  implicit none

  type :: cell
    integer :: mark
    real(8) :: depth
  end type

  integer, target :: a(7, 6, 5), b(7, 6, 5), want(7, 6, 5)
  integer, pointer :: through(:, :)
  integer, allocatable :: shifted(:, :), absent(:)
  integer, asynchronous :: row(4, 4)
  integer :: rank, ranks, n, one, line(7 * 6 * 5)
  type(cell), target :: cells(5)
  real(8), pointer :: depths(:)
  real(8) :: plain(5)
  complex(8) :: waves(3, 3)
  logical :: flags(6)
  character(3) :: words(4)
  character(6) :: joined
  type(MPI_Request) :: request

  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  a = reshape([(n, n = 1, size(a))], shape(a))

  call MPI_Allreduce(rank + 1, one, 1, MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD)
  call require(one == ranks, 'a scalar')
  call MPI_Allreduce(a, line, size(a), MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD)
  call require(all(line == pack(a, .true.)), 'a whole array')
  call MPI_Allreduce(a(2, :, 3), line, 6, MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD)
  call require(all(line(:6) == a(2, :, 3)), 'a row')
  call MPI_Allreduce(a([5, 1, 4], 2, 2), line, 3, MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD)
  call require(all(line(:3) == a([5, 1, 4], 2, 2)), 'a vector subscript')
  call MPI_Allreduce(a(3:2, :, :), line, 0, MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD)

  b = 0
  want = 0
  want(2:4, 1:5:2, 4:5) = a(7:1:-3, 2:4, 5:1:-4)
  call MPI_Allreduce(a(7:1:-3, 2:4, 5:1:-4), b(2:4, 1:5:2, 4:5), 18, MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD)
  call require(all(b == want), 'strides, forwards and backwards')

  b = a
  want = a
  want(3, :, :) = ranks * a(3, :, :)
  through => b(3, :, :)
  call MPI_Allreduce(MPI_IN_PLACE, through, size(through), MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD)
  call require(all(b == want), 'a pointer, in place')

  allocate (shifted(-2:4, 10:15))
  shifted(:, :) = a(:, :, 1)
  call by_assumed_shape(shifted(0:4:2, :), pack(a(3:7:2, :, 1), .true.))
#ifdef HAS_ASSUMED_RANK
  call by_assumed_rank(shifted(1, :), a(4, :, 1))
#endif
  call by_assumed_size(shifted, a(:, 1, 1))
  ! Only the root's buffer for the result counts.
  if (rank == 0) allocate (absent(1))
  call MPI_Reduce(1, absent, 1, MPI_INTEGER, MPI_SUM, 0, MPI_COMM_WORLD)
  if (rank == 0) call require(absent(1) == ranks, 'an array that others have not allocated')

  cells = [(cell(n, n / 4d0), n = 1, 5)]
  depths => cells%depth
  call MPI_Allreduce(depths, plain, 5, MPI_DOUBLE_PRECISION, MPI_MAX, MPI_COMM_WORLD)
  call require(all(plain == cells%depth), 'a component')

  waves = merge((1d0, 2d0), (0d0, 0d0), rank == 0)
  call MPI_Bcast(waves(2, :), 3, MPI_DOUBLE_COMPLEX, 0, MPI_COMM_WORLD)
  call require(all(waves(2, :) == (1d0, 2d0)) .and. (rank == 0 .or. count(waves /= 0) == 3), 'complex numbers')
  flags = rank == 0
  call MPI_Bcast(flags(::2), 3, MPI_LOGICAL, 0, MPI_COMM_WORLD)
  call require(all(flags(::2)) .and. all(flags(2::2) .eqv. rank == 0), 'logicals')
  words = ['one', 'two', 'six', 'ten']
  call MPI_Sendrecv(words(2::2), 6, MPI_CHARACTER, 0, 0, joined, 6, MPI_CHARACTER, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE)
  call require(joined == 'twoten', 'strings')

  row = 0
  call MPI_Irecv(row(3, :), 4, MPI_INTEGER, modulo(rank - 1, ranks), 0, MPI_COMM_WORLD, request)
  call MPI_Send(a(1, 1:4, 1), 4, MPI_INTEGER, modulo(rank + 1, ranks), 0, MPI_COMM_WORLD)
  call MPI_Wait(request, MPI_STATUS_IGNORE)
  call require(all(row(3, :) == a(1, 1:4, 1)) .and. count(row /= 0) == 4, 'a receive that ends later')

  call MPI_Barrier(MPI_COMM_WORLD)
  if (rank == 0) print '(a, i0, a)', 'PASS sections on ', ranks, ' ranks'
  call MPI_Finalize()

contains

  subroutine by_assumed_shape(part, expected)
    integer, intent(in) :: part(:, :), expected(:)
    call MPI_Allreduce(part, line, size(expected), MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD)
    call require(all(line(:size(expected)) == expected), 'an assumed shape')
  end subroutine

#ifdef HAS_ASSUMED_RANK
  subroutine by_assumed_rank(part, expected)
    type(*), intent(in) :: part(..)
    integer, intent(in) :: expected(:)
    call MPI_Allreduce(part, line, size(expected), MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD)
    call require(all(line(:size(expected)) == expected), 'an assumed type and rank')
  end subroutine
#endif

  subroutine by_assumed_size(part, expected)
    integer, intent(in) :: part(7, *), expected(:)
    call MPI_Allreduce(part, line, size(expected), MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD)
    call require(all(line(:size(expected)) == expected), 'an assumed size')
  end subroutine

  subroutine require(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (.not. holds) error stop 'FAIL: ' // what
  end subroutine

end program
