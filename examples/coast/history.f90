! The model's netCDF files, in one directory:
!
!   history.nc   netCDF-4, kept open: the surface and the current at every report
!   gauge.nc     classic, opened and closed again at every report: the water level at the mouth
!   restart.nc   netCDF-4, written under another name and then renamed: the latest state
!
! Rank 0 writes them all, or else each rank writes its own part of the two netCDF-4 files, through MPI-IO.
! Or the ranks send their parts to the I/O server, which writes them all.
module history
  use mpi
  use coupling
  use netcdf
  use bay
  use shallow_water
  implicit none
  private
  public :: archive, open_archive, add_record, write_record, close_archive, field_names, send_record, send_to_server, tag_of

  character(*), parameter :: field_names(3) = ['eta', 'u  ', 'v  '], field_units(3) = ['m  ', 'm/s', 'm/s']

  type :: archive
    character(:), allocatable :: directory
    logical :: is_parallel, is_first, writes_fields
    integer :: history, records = 0
  end type

contains

  ! Every rank calls this, `add_record` and `close_archive`.
  type(archive) function open_archive(directory, g, rank, is_parallel) result(a)
    character(*), intent(in) :: directory
    type(grid), intent(in) :: g
    integer, intent(in) :: rank
    logical, intent(in) :: is_parallel
    integer :: gauge, time, variable, ierror

    a%directory = directory
    a%is_parallel = is_parallel
    a%is_first = rank == 0
    a%writes_fields = a%is_first .or. is_parallel
    if (a%is_first) call execute_command_line("mkdir -p '" // directory // "'")
    if (is_parallel) call MPI_Barrier(own_ranks, ierror)
    if (a%writes_fields) a%history = new_fields_file(a, 'history.nc', g)
    if (.not. a%is_first) return
    call check(nf90_create(directory // '/gauge.nc', nf90_clobber, gauge))
    call check(nf90_def_dim(gauge, 'time', nf90_unlimited, time))
    call check(nf90_def_var(gauge, 'level', nf90_double, [time], variable))
    call check(nf90_close(gauge))
  end function

  subroutine add_record(a, o)
    type(archive), intent(inout) :: a
    type(ocean), intent(in) :: o
    real(dp), allocatable :: fields(:, :, :)

    if (a%is_parallel) then
      call take_own(o, fields)
      call write_record(a, o%grid, o%step * o%dt, fields, level_at_mouth(o))
    else
      call gather(o, fields)
      if (a%is_first) call write_record(a, o%grid, o%step * o%dt, fields, fields(1, o%grid%ny / 2, 1))
    end if
  end subroutine

  subroutine write_record(a, g, time, fields, level)
    type(archive), intent(inout) :: a
    type(grid), intent(in) :: g
    real(dp), intent(in) :: time, level
    real(dp), allocatable, intent(in) :: fields(:, :, :)
    integer :: file, variable

    a%records = a%records + 1
    call put_fields(a%history, a%records, time, fields)
    call check(nf90_sync(a%history))

    if (a%is_first) then
      ! The file itself says where the next value goes.
      call check(nf90_open(a%directory // '/gauge.nc', nf90_write, file))
      call check(nf90_inq_varid(file, 'level', variable))
      call check(nf90_put_var(file, variable, level, [records_in(file) + 1]))
      call check(nf90_close(file))
    end if

    file = new_fields_file(a, 'restart.new', g)
    call put_fields(file, 1, time, fields)
    call check(nf90_close(file))
    if (a%is_first) call rename(a%directory // '/restart.new', a%directory // '/restart.nc')
  end subroutine

  subroutine close_archive(a)
    type(archive), intent(in) :: a
    if (a%writes_fields) call check(nf90_close(a%history))
  end subroutine

  subroutine send_record(record, o)
    integer, intent(in) :: record
    type(ocean), intent(in) :: o
    real(dp), allocatable :: fields(:, :, :)

    call take_own(o, fields)
    call send_to_server(record, [o%step * o%dt, real([o%own%west, o%own%east, o%own%south, o%own%north], dp), fields])
  end subroutine

  ! Record 0 is the size of the grid, from one rank. An empty record is the last.
  subroutine send_to_server(record, part)
    integer, intent(in) :: record
    real(dp), intent(in) :: part(:)
    integer :: ierror
    call MPI_Send(part, size(part), MPI_DOUBLE_PRECISION, server, tag_of(record), MPI_COMM_WORLD, ierror)
  end subroutine

  ! No MPI need allow a higher one.
  pure integer function tag_of(record)
    integer, intent(in) :: record
    tag_of = mod(record, 32768)
  end function

  ! The result is indexed by grid cell.
  subroutine take_own(o, fields)
    type(ocean), intent(in) :: o
    real(dp), allocatable, intent(out) :: fields(:, :, :)

    associate (w => o%own%west, e => o%own%east, s => o%own%south, n => o%own%north)
      allocate (fields(w:e, s:n, size(field_names)))
      fields(:, :, 1) = o%eta(w:e, s:n)
      fields(:, :, 2) = o%u(w:e, s:n)
      fields(:, :, 3) = o%v(w:e, s:n)
    end associate
  end subroutine

  ! Each cell has one owner, and adding the others' zeroes changes no value.
  subroutine gather(o, fields)
    type(ocean), intent(in) :: o
    real(dp), allocatable, intent(out) :: fields(:, :, :)
    real(dp), allocatable :: own(:, :, :), padded(:, :, :)
    integer :: ierror

    call take_own(o, own)
    allocate (padded(o%grid%nx, o%grid%ny, size(field_names)), source=0.0_dp)
    allocate (fields, mold=padded)
    padded(o%own%west:o%own%east, o%own%south:o%own%north, :) = own
    call MPI_Reduce(padded, fields, size(padded), MPI_DOUBLE_PRECISION, MPI_SUM, 0, own_ranks, ierror)
  end subroutine

  ! Likewise, for one cell.
  real(dp) function level_at_mouth(o) result(level)
    type(ocean), intent(in) :: o
    integer :: j, ierror

    j = o%grid%ny / 2
    level = 0
    if (o%own%west == 1 .and. o%own%south <= j .and. j <= o%own%north) level = o%eta(1, j)
    call MPI_Allreduce(MPI_IN_PLACE, level, 1, MPI_DOUBLE_PRECISION, MPI_SUM, own_ranks, ierror)
  end function

  integer function new_fields_file(a, name, g) result(file)
    type(archive), intent(in) :: a
    character(*), intent(in) :: name
    type(grid), intent(in) :: g
    integer :: x, y, time, variable, n

    if (a%is_parallel) then
      call check(nf90_create_par(a%directory // '/' // name, nf90_netcdf4, own_ranks, MPI_INFO_NULL, file))
    else
      call check(nf90_create(a%directory // '/' // name, nf90_netcdf4, file))
    end if
    call check(nf90_def_dim(file, 'x', g%nx, x))
    call check(nf90_def_dim(file, 'y', g%ny, y))
    call check(nf90_def_dim(file, 'time', nf90_unlimited, time))
    call check(nf90_def_var(file, 'time', nf90_double, [time], variable))
    call check(nf90_put_att(file, variable, 'units', 's'))
    ! Ranks can lengthen a variable only together.
    if (a%is_parallel) call check(nf90_var_par_access(file, variable, nf90_collective))
    do n = 1, size(field_names)
      call check(nf90_def_var(file, trim(field_names(n)), nf90_double, [x, y, time], variable))
      call check(nf90_put_att(file, variable, 'units', trim(field_units(n))))
      if (a%is_parallel) then
        call check(nf90_var_par_access(file, variable, nf90_collective))
      else
        call check(nf90_def_var_deflate(file, variable, shuffle=0, deflate=1, deflate_level=1))
      end if
    end do
    call check(nf90_enddef(file))
  end function

  subroutine put_fields(file, record, time, fields)
    integer, intent(in) :: file, record
    real(dp), intent(in) :: time
    real(dp), allocatable, intent(in) :: fields(:, :, :)
    integer :: variable, n

    call check(nf90_inq_varid(file, 'time', variable))
    call check(nf90_put_var(file, variable, time, [record]))
    do n = 1, size(field_names)
      call check(nf90_inq_varid(file, trim(field_names(n)), variable))
      call check(nf90_put_var(file, variable, fields(:, :, n), [lbound(fields, 1), lbound(fields, 2), record]))
    end do
  end subroutine

  integer function records_in(file)
    integer, intent(in) :: file
    integer :: time
    call check(nf90_inq_dimid(file, 'time', time))
    call check(nf90_inquire_dimension(file, time, len=records_in))
  end function

  subroutine check(status)
    integer, intent(in) :: status
    if (status /= nf90_noerr) error stop 'coast: netCDF: ' // trim(nf90_strerror(status))
  end subroutine

end module
