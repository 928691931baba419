! Passes mpi_f08 the forms of argument that compilers describe badly or copy. Its argument names one group of them.
! With -DONLY it has no group that passes a copy, but those that are defined too.
module forms
  use mpi_f08
  implicit none
  type :: cell
    real(8) :: heat, salt
  end type
  type :: grid
    type(cell), allocatable :: cells(:)
    real(8), allocatable :: wet(:)
  end type
  real(8) :: field(6, 2)
contains
  subroutine soil_the_stack(word)
    integer(8), intent(in) :: word
    integer(8), volatile :: words(2048)
    words = word
  end subroutine

  subroutine require(holds, what)
    logical, intent(in) :: holds
    character(*), intent(in) :: what
    if (holds) return
    print '(2a)', 'FAIL: ', what
    error stop 3
  end subroutine

#define SIX 6, MPI_DOUBLE_PRECISION
#define SELF 0, 0, MPI_COMM_SELF
#define SENDS(x, what) call MPI_Allreduce(x, got, SIX, MPI_MAX, MPI_COMM_WORLD); call came(got, what)
#define RECEIVES(x) call MPI_Irecv(x, SIX, SELF, request); call deliver(request)

  subroutine came(got, what)
    real(8), intent(in) :: got(6)
    character(*), intent(in) :: what
    call require(all(got == field(:, 1)), what)
  end subroutine

  subroutine deliver(request)
    type(MPI_Request) :: request
    call MPI_Send(field(:, 2), SIX, SELF)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
  end subroutine

  subroutine allocated_by_assignment(one)
    integer, intent(in) :: one
    real(8), allocatable, asynchronous :: a(:), b(:, :), c(:, :), d(:), e(:)
    real(8) :: got(6)
    type(grid) :: sea
    type(MPI_Request) :: request
    a = pack(field, field < 7)
    SENDS(a, 'pack')
    b = reshape(field(:, one), [2, 3])
    SENDS(b, 'reshape')
    c = spread(field(:, 1), one, 1)
    SENDS(c, 'spread')
    d = cshift(field(:, 1), 6 * one)
    SENDS(d, 'cshift')
    e = sum(field(:, :one), dim=one + 1)
    SENDS(e, 'sum')
    sea%wet = pack(field, field < 7)
    SENDS(sea%wet, 'in a type')
    RECEIVES(a)
    call require(all(a == field(:, 2)), 'a receive after pack')
  end subroutine

  ! Nothing here tells the compiler what the pointer points to.
  subroutine through(p)
    real(8), pointer, asynchronous :: p(:)
    real(8) :: got(6)
    type(MPI_Request) :: request
    SENDS(p, 'a pointer')
    RECEIVES(p)
  end subroutine

  subroutine counted_from_zero(shaped, sized)
    real(8), asynchronous :: shaped(0:), sized(0:*), local(0:5)
    real(8), allocatable, target, asynchronous :: made(:)
    real(8), pointer :: p(:)
    type(MPI_Request) :: request
    allocate (made(0:5))
    RECEIVES(shaped)
    RECEIVES(sized)
    RECEIVES(local)
    RECEIVES(made)
    call require(all(shaped + sized(:5) + local + made == 4 * field(:, 2)), 'bounds from zero')
    made = 0
    p => made
    RECEIVES(p)
    call require(all(made == field(:, 2)), 'a pointer with bounds from zero')
  end subroutine
end module

program arguments
  use forms
  implicit none
  type(grid), target, asynchronous :: sea
  type(cell), asynchronous :: cells(6)
  real(8), pointer :: p(:)
  real(8), asynchronous :: got(6), other(6)
  integer(MPI_ADDRESS_KIND) :: first, whole
  integer(8) :: words(5)
  integer :: i, rank, ranks
  character(20) :: group
  type(MPI_Request) :: request

  call PMPI_Init()
  call PMPI_Comm_rank(MPI_COMM_WORLD, rank)
  call PMPI_Comm_size(size=ranks, comm=MPI_COMM_WORLD)
  call get_command_argument(1, group)
  field = reshape([(i, i = 1, 12)], [6, 2])
  cells = [(cell(i, i), i = 1, 6)]
  sea%cells = cells

  select case (group)
  case ('variables')
    words = [0_8, 16_8, 64_8, loc(field), -1_8]
    do i = 1, size(words)
      call soil_the_stack(words(i))
      call allocated_by_assignment(command_argument_count())
    end do
    p => sea%cells(1:6)%heat
    call through(p)
    p => sea%cells(1:6)%salt
    call through(p)
    call require(all(sea%cells%heat + sea%cells%salt == 2 * field(:, 2)), 'a receive through a pointer')
    call counted_from_zero(got, other)
    SENDS(cells%salt, 'components')
    call MPI_Isend(cells%salt + 6, SIX, SELF, request)
    call MPI_Recv(cells%heat, SIX, SELF, MPI_STATUS_IGNORE)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
    call require(all(cells%heat == field(:, 2)), 'a blocking receive into components')
#if !defined(ONLY) || defined(RECEIVE)
  case ('receive')
    RECEIVES(cells%salt)
    call require(all(cells%salt == field(:, 2)), group)
#endif
#if !defined(ONLY) || defined(NESTED)
  case ('nested')
    RECEIVES(sea%cells%salt)
    call require(all(sea%cells%salt == field(:, 2)), group)
#endif
#if !defined(ONLY) || defined(COLLECTIVE)
  case ('collective')
    call PMPI_Iallreduce(field(:, 2), cells%salt, SIX, MPI_MAX, MPI_COMM_WORLD, request)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
    call require(all(cells%salt == field(:, 2)), group)
#endif
#if !defined(ONLY) || defined(PERSISTENT)
  case ('persistent')
    call MPI_Send_init(cells%salt, SIX, SELF, request)
    cells%salt = field(:, 2)
    call MPI_Start(request)
    call MPI_Recv(got, SIX, SELF, MPI_STATUS_IGNORE)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
    call require(all(got == field(:, 2)), group)
#endif
#if !defined(ONLY) || defined(ADDRESS)
  case ('address')
    call MPI_Get_address(cells%salt, whole)
    call MPI_Get_address(cells(1)%salt, first)
    call require(whole == first, group)
#endif
  case default
    call require(.false., 'no such group')
  end select

  if (rank == 0) print '(a, i0, a)', 'PASS arguments on ', ranks, ' ranks'
  call PMPI_Finalize()
end program
