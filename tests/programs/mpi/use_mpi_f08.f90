! The module mpi_f08: typed handles, optional errors, array sections and callbacks.
module checks_f08
  use, intrinsic :: iso_c_binding
  use mpi_f08
  implicit none
  integer :: rank, ranks, next, before
contains
  logical function is_regrow()
    character(MPI_MAX_LIBRARY_VERSION_STRING) :: version
    integer :: length
    call MPI_Get_library_version(version, length)
    is_regrow = version(1:6) == 'Regrow'
  end function

  subroutine halo_rows_as_sections()
    real(8), asynchronous :: field(0:4, 6)
    type(MPI_Request) :: requests(2)
    type(MPI_Status) :: status
    integer :: i, which, count
    field = reshape([(100 * rank + i, i = 0, 29)], shape(field))
    call MPI_Isend(field(3, :), 6, MPI_REAL8, next, 0, MPI_COMM_WORLD, requests(1))
    call MPI_Irecv(field(0, :), 6, MPI_REAL8, before, 0, MPI_COMM_WORLD, requests(2))
    call MPI_Wait(requests(1), MPI_STATUS_IGNORE)
    call MPI_Waitany(2, requests, which, status)
    ! Debian's MPICH counts from 0 here, against the standard.
    if (is_regrow() .and. which /= 2) error stop 'waitany'
    call MPI_Get_count(status, MPI_REAL8, count)
    if (count /= 6 .or. status%MPI_SOURCE /= before .or. requests(2) /= MPI_REQUEST_NULL) error stop 'status'
    if (any(field(0, :) /= [(100 * before + 3 + 5 * i, i = 0, 5)])) error stop 'halo row'
    if (any(field(1, :) /= [(100 * rank + 1 + 5 * i, i = 0, 5)])) error stop 'interior'
  end subroutine

  subroutine awkward_sections()
    type cell
      integer :: kind
      real(8) :: depth
    end type
    type(cell), target :: cells(3)
    real(8), pointer :: depths(:)
    integer, asynchronous :: grid(4, 4), heard(4)
    type(MPI_Request) :: requests(2)
    integer :: i
    cells = cell(7, 1)
    depths => cells%depth
    call MPI_Allreduce(MPI_IN_PLACE, depths, 3, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)
    if (any(cells%depth /= ranks) .or. any(cells%kind /= 7)) error stop 'component'
    call MPI_Send_init(grid(4:1:-2, 2:3), 4, MPI_INTEGER, next, 0, MPI_COMM_WORLD, requests(1))
    call MPI_Recv_init(heard(4:1:-1), 4, MPI_INTEGER, before, 0, MPI_COMM_WORLD, requests(2))
    grid = reshape([(i, i = 1, 16)], [4, 4])
    call MPI_Startall(2, requests)
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE)
    if (any(heard /= [10, 12, 6, 8])) error stop 'persistent sections'
  end subroutine

  ! Each receive names its part of a row by where that starts, and by its count.
  subroutine sections_longer_than_their_messages()
    integer, asynchronous :: grid(2, 9)
    type(MPI_Request) :: requests(2)
    integer :: i
    grid = 0
    call MPI_Irecv(grid(1, 5:), 4, MPI_INTEGER, before, 2, MPI_COMM_WORLD, requests(1))
    call MPI_Irecv(grid(1, 1:), 4, MPI_INTEGER, before, 1, MPI_COMM_WORLD, requests(2))
    grid(1, 9) = 9
    call MPI_Send([1, 2, 3, 4], 4, MPI_INTEGER, next, 1, MPI_COMM_WORLD)
    call MPI_Send([5, 6, 7, 8], 4, MPI_INTEGER, next, 2, MPI_COMM_WORLD)
    call MPI_Waitall(2, requests, MPI_STATUSES_IGNORE)
    if (any(grid(1, :) /= [(i, i = 1, 9)]) .or. any(grid(2, :) /= 0)) error stop 'a receive changed more than it got'
  end subroutine

  subroutine add(left, right, count, datatype)
    type(c_ptr), value :: left, right
    integer :: count
    type(MPI_Datatype) :: datatype
    integer, pointer :: a(:), b(:)
    if (datatype /= MPI_INTEGER) error stop 'datatype of an operation'
    call c_f_pointer(left, a, [count])
    call c_f_pointer(right, b, [count])
    b = a + b
  end subroutine

  subroutine collectives()
    procedure(MPI_User_function), pointer :: adding
    type(MPI_Op) :: op
    integer :: sums(2), all(ranks), i, ierror
    character(5) :: word
    adding => add
    call MPI_Op_create(adding, .true., op)
    sums = [1, 2]
    call MPI_Allreduce(MPI_IN_PLACE, sums, 2, MPI_INTEGER, op, MPI_COMM_WORLD, ierror)
    if (ierror /= MPI_SUCCESS .or. any(sums /= [ranks, 2 * ranks])) error stop 'own operation'
    call MPI_Allgather(rank, 1_MPI_COUNT_KIND, MPI_INTEGER, all, 1_MPI_COUNT_KIND, MPI_INTEGER, MPI_COMM_WORLD)
    if (any(all /= [(i, i = 0, ranks - 1)])) error stop 'large counts'
    word = merge('flood', 'ebb  ', rank == 0)
    call MPI_Bcast(word, 5, MPI_CHARACTER, 0, comm=MPI_COMM_WORLD)
    if (word /= 'flood') error stop 'characters'
  end subroutine

  subroutine a_name_may_end_as_in_c()
    type(MPI_File) :: file
    character(20) :: name
    integer :: ierror
    logical :: is_there
    name = 'tide.bin'//char(0)//'left over'
    call MPI_File_open(MPI_COMM_WORLD, name, MPI_MODE_CREATE + MPI_MODE_WRONLY, MPI_INFO_NULL, file, ierror)
    inquire (file='tide.bin', exist=is_there)
    if (ierror /= MPI_SUCCESS .or. .not. is_there) error stop 'a name with a NUL'
    call MPI_File_close(file)
  end subroutine

  ! What is fetched comes after the call that was given the section has returned.
  subroutine sections_in_one_sided_calls()
    integer, asynchronous :: cells(3), got(2, 3), given(2, 3)
    type(MPI_Win) :: window
    type(MPI_Request) :: request
    integer(MPI_ADDRESS_KIND), parameter :: first = 0
    given(1, :) = [1, 2, 3] + 10 * rank
    got = 0
    call MPI_Win_create(cells, 12_MPI_ADDRESS_KIND, 4, MPI_INFO_NULL, MPI_COMM_WORLD, window)
    call MPI_Win_fence(0, window)
    call MPI_Put(given(1, :), 3, MPI_INTEGER, next, first, 3, MPI_INTEGER, window)
    call MPI_Win_fence(0, window)
    call MPI_Get(got(1, :), 3, MPI_INTEGER, next, first, 3, MPI_INTEGER, window)
    call MPI_Win_fence(MPI_MODE_NOSUCCEED, window)
    if (any(got(1, :) /= given(1, :)) .or. any(got(2, :) /= 0)) error stop 'a section between fences'
    call MPI_Win_lock(MPI_LOCK_SHARED, next, 0, window)
    call MPI_Rget(got(2, :), 3, MPI_INTEGER, next, first, 3, MPI_INTEGER, window, request)
    call MPI_Win_unlock(next, window)
    if (any(got(2, :) /= given(1, :))) error stop 'a section under a lock'
    call MPI_Wait(request, MPI_STATUS_IGNORE)
    call MPI_Win_free(window)
  end subroutine

  subroutine objects()
    type(MPI_Comm) :: node, copy, graph
    type(MPI_Win) :: window
    type(c_ptr) :: base
    real(8), pointer :: table(:)
    integer(MPI_ADDRESS_KIND) :: value
    integer :: key, in, out
    logical :: found
    call MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, node)
    call MPI_Win_allocate_shared(80_MPI_ADDRESS_KIND, 8, MPI_INFO_NULL, node, base, window)
    call c_f_pointer(base, table, [10])
    table = 1
    call MPI_Win_free(window)
    call MPI_Comm_create_keyval(MPI_COMM_DUP_FN, MPI_COMM_NULL_DELETE_FN, key, 0_MPI_ADDRESS_KIND)
    call MPI_Comm_set_attr(node, key, 9_MPI_ADDRESS_KIND)
    call MPI_Comm_dup(node, copy)
    call MPI_Comm_get_attr(copy, key, value, found)
    if (.not. found .or. value /= 9 .or. copy == node) error stop 'attribute'
    call MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, [before], MPI_UNWEIGHTED, 1, [next], MPI_UNWEIGHTED, &
                                        MPI_INFO_NULL, .false., graph)
    call MPI_Dist_graph_neighbors_count(graph, in, out, found)
    if (in /= 1 .or. found) error stop 'unweighted'
  end subroutine
end module

program use_mpi_f08
  use checks_f08
  implicit none
  call MPI_Init()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  next = modulo(rank + 1, ranks)
  before = modulo(rank - 1, ranks)
  call halo_rows_as_sections()
  call awkward_sections()
  call sections_longer_than_their_messages()
  call collectives()
  call sections_in_one_sided_calls()
  call objects()
  call a_name_may_end_as_in_c()
  if (MPI_Wtime() < 0) error stop 'time'
  call MPI_Barrier(MPI_COMM_WORLD)
  if (rank == 0) print '(a,i0,a)', 'PASS use_mpi_f08 on ', ranks, ' ranks'
  call MPI_Finalize()
end program
