! The module mpi: sentinels, indices from 1, strings, logicals and callbacks.
module checks
  use mpi
  implicit none
  integer :: rank, ranks, next, before, ierr
contains
  subroutine indices()
    integer :: requests(3), which, done, several(3), status(MPI_STATUS_SIZE)
    integer, volatile :: heard(2)
    requests(1) = MPI_REQUEST_NULL
    call MPI_Irecv(heard(1), 1, MPI_INTEGER, before, 1, MPI_COMM_WORLD, requests(2), ierr)
    call MPI_Irecv(heard(2), 1, MPI_INTEGER, before, 2, MPI_COMM_WORLD, requests(3), ierr)
    call MPI_Send(rank, 1, MPI_INTEGER, next, 2, MPI_COMM_WORLD, ierr)
    call MPI_Waitany(3, requests, which, status, ierr)
    if (which /= 3 .or. status(MPI_TAG) /= 2) error stop 'waitany'
    call MPI_Barrier(MPI_COMM_WORLD, ierr)
    call MPI_Send(rank, 1, MPI_INTEGER, next, 1, MPI_COMM_WORLD, ierr)
    call MPI_Waitsome(3, requests, done, several, MPI_STATUSES_IGNORE, ierr)
    if (done /= 1 .or. several(1) /= 2 .or. any(heard /= before)) error stop 'waitsome'
    call MPI_Waitall(3, requests, MPI_STATUSES_IGNORE, ierr)
    if (any(MPI_STATUSES_IGNORE /= 0)) error stop 'an ignored status was written'
  end subroutine

  subroutine absolute_addresses()
    real(8), volatile :: depth
    integer(MPI_ADDRESS_KIND) :: address(1)
    integer :: there
    call MPI_Get_address(depth, address(1), ierr)
    call MPI_Type_create_struct(1, [1], address, [MPI_REAL8], there, ierr)
    call MPI_Type_commit(there, ierr)
    call MPI_Sendrecv(real(rank, 8), 1, MPI_REAL8, next, 0, MPI_BOTTOM, 1, there, before, 0, MPI_COMM_WORLD, &
                      MPI_STATUS_IGNORE, ierr)
    if (depth /= before .or. any(MPI_STATUS_IGNORE /= 0)) error stop 'bottom'
  end subroutine

  subroutine keep_last(left, right, count, datatype)
    integer :: count, datatype, left(count), right(count)
    if (datatype /= MPI_INTEGER) error stop 'datatype of an operation'
    where (right == 0) right = left
  end subroutine

  subroutine reductions()
    real(16) :: fine
    real(8) :: best(2)
    logical :: wet
    integer :: op, last
    fine = 1 + 2.0_16**(-90)
    call MPI_Allreduce(MPI_IN_PLACE, fine, 1, MPI_REAL16, MPI_SUM, MPI_COMM_WORLD, ierr)
    ! Debian's MPICH gets this sum wrong.
    if (is_regrow() .and. fine /= ranks * (1 + 2.0_16**(-90))) error stop 'real16'
    best = [-abs(rank - 1), rank]
    call MPI_Allreduce(MPI_IN_PLACE, best, 1, MPI_2DOUBLE_PRECISION, MPI_MAXLOC, MPI_COMM_WORLD, ierr)
    if (best(2) /= min(1, ranks - 1)) error stop 'maxloc'
    call MPI_Allreduce(rank == ranks - 1, wet, 1, MPI_LOGICAL, MPI_LOR, MPI_COMM_WORLD, ierr)
    if (.not. wet) error stop 'lor'
    call MPI_Op_create(keep_last, .false., op, ierr)
    call MPI_Allreduce(rank + 1, last, 1, MPI_INTEGER, op, MPI_COMM_WORLD, ierr)
    if (last /= ranks) error stop 'own operation'
  end subroutine

  logical function is_regrow()
    character(MPI_MAX_LIBRARY_VERSION_STRING) :: version
    integer :: length
    call MPI_Get_library_version(version, length, ierr)
    is_regrow = version(1:6) == 'Regrow'
  end function

  subroutine strings()
    character(MPI_MAX_OBJECT_NAME) :: name
    integer :: length, info
    logical :: found
    call MPI_Comm_set_name(MPI_COMM_WORLD, 'the sea   ', ierr)
    name = repeat('x', len(name))
    call MPI_Comm_get_name(MPI_COMM_WORLD, name, length, ierr)
    if (name /= 'the sea' .or. length /= 7) error stop 'name'
    call MPI_Info_create(info, ierr)
    call MPI_Info_set(info, ' tide ', 'ebb ', ierr)
    call MPI_Info_get(info, 'tide', 20, name, found, ierr)
    if (.not. found .or. name /= 'ebb') error stop 'info'
  end subroutine

  subroutine grid_attributes_and_errors()
    integer :: ring, copy, key, dims(1), at(1), code, class
    integer(MPI_ADDRESS_KIND) :: value
    logical :: periodic(1), found
    call MPI_Cart_create(MPI_COMM_WORLD, 1, [ranks], [.true.], .false., ring, ierr)
    call MPI_Comm_create_keyval(MPI_COMM_DUP_FN, MPI_COMM_NULL_DELETE_FN, key, 0_MPI_ADDRESS_KIND, ierr)
    call MPI_Comm_set_attr(ring, key, 2_MPI_ADDRESS_KIND**40, ierr)
    call MPI_Comm_dup(ring, copy, ierr)
    call MPI_Cart_get(copy, 1, dims, periodic, at, ierr)
    if (.not. periodic(1) .or. at(1) /= rank) error stop 'grid'
    call MPI_Comm_get_attr(copy, key, value, found, ierr)
    if (.not. found .or. value /= 2_MPI_ADDRESS_KIND**40) error stop 'attribute'
    call MPI_Comm_set_errhandler(copy, MPI_ERRORS_RETURN, ierr)
    call MPI_Send(rank, 1, MPI_INTEGER, ranks, 0, copy, code)
    call MPI_Error_class(code, class, ierr)
    if (class /= MPI_ERR_RANK) error stop 'error class'
  end subroutine
end module

program use_mpi
  use checks
  implicit none
  real(8) :: began
  integer :: bytes
  call MPI_Init(ierr)
  began = MPI_Wtime()
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierr)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, ierr)
  next = modulo(rank + 1, ranks)
  before = modulo(rank - 1, ranks)
  call indices()
  call absolute_addresses()
  call reductions()
  call strings()
  call grid_attributes_and_errors()
  call MPI_Sizeof(began, bytes, ierr)
  if (bytes /= 8 .or. MPI_Wtime() < began) error stop 'sizeof or time'
  call MPI_Barrier(MPI_COMM_WORLD, ierr)
  if (rank == 0) print '(a,i0,a)', 'PASS use_mpi on ', ranks, ' ranks'
  call MPI_Finalize(ierr)
end program
