! The model's netCDF files, which rank 0 writes into one directory:
!
!   history.nc   netCDF-4, kept open: the surface and the current at every report
!   gauge.nc     classic, opened and closed again at every report: the water level at the mouth
!   restart.nc   netCDF-4, written under another name and then renamed: the latest state
module history
  use mpi
  use netcdf
  use bay
  use shallow_water
  implicit none
  private
  public :: archive, open_archive, add_record, close_archive

  character(*), parameter :: field_names(3) = ['eta', 'u  ', 'v  '], field_units(3) = ['m  ', 'm/s', 'm/s']

  type :: archive
    character(:), allocatable :: directory
    logical :: is_writer
    integer :: history, records = 0
  end type

contains

  type(archive) function open_archive(directory, g, rank) result(a)
    character(*), intent(in) :: directory
    type(grid), intent(in) :: g
    integer, intent(in) :: rank
    integer :: gauge, time, variable

    a%directory = directory
    a%is_writer = rank == 0
    if (.not. a%is_writer) return
    call execute_command_line("mkdir -p '" // directory // "'")
    a%history = new_fields_file(directory // '/history.nc', g)
    call check(nf90_create(directory // '/gauge.nc', nf90_clobber, gauge))
    call check(nf90_def_dim(gauge, 'time', nf90_unlimited, time))
    call check(nf90_def_var(gauge, 'level', nf90_double, [time], variable))
    call check(nf90_close(gauge))
  end function

  ! Every rank calls this.
  subroutine add_record(a, o)
    type(archive), intent(inout) :: a
    type(ocean), intent(in) :: o
    real(dp), allocatable :: fields(:, :, :)
    integer :: file, variable

    call gather(o, fields)
    if (.not. a%is_writer) return
    a%records = a%records + 1
    call put_fields(a%history, a%records, o%step * o%dt, fields)
    call check(nf90_sync(a%history))

    ! The file itself says where the next value goes.
    call check(nf90_open(a%directory // '/gauge.nc', nf90_write, file))
    call check(nf90_inq_varid(file, 'level', variable))
    call check(nf90_put_var(file, variable, fields(1, o%grid%ny / 2, 1), [records_in(file) + 1]))
    call check(nf90_close(file))

    file = new_fields_file(a%directory // '/restart.new', o%grid)
    call put_fields(file, 1, o%step * o%dt, fields)
    call check(nf90_close(file))
    call rename(a%directory // '/restart.new', a%directory // '/restart.nc')
  end subroutine

  subroutine close_archive(a)
    type(archive), intent(in) :: a
    if (a%is_writer) call check(nf90_close(a%history))
  end subroutine

  ! Each cell has one owner, and adding the others' zeroes changes no value.
  subroutine gather(o, fields)
    type(ocean), intent(in) :: o
    real(dp), allocatable, intent(out) :: fields(:, :, :)
    real(dp), allocatable :: own(:, :, :)
    integer :: ierror

    allocate (own(o%grid%nx, o%grid%ny, size(field_names)), source=0.0_dp)
    allocate (fields, mold=own)
    associate (w => o%own%west, e => o%own%east, s => o%own%south, n => o%own%north)
      own(w:e, s:n, 1) = o%eta(w:e, s:n)
      own(w:e, s:n, 2) = o%u(w:e, s:n)
      own(w:e, s:n, 3) = o%v(w:e, s:n)
    end associate
    call MPI_Reduce(own, fields, size(own), MPI_DOUBLE_PRECISION, MPI_SUM, 0, MPI_COMM_WORLD, ierror)
  end subroutine

  integer function new_fields_file(path, g) result(file)
    character(*), intent(in) :: path
    type(grid), intent(in) :: g
    integer :: x, y, time, variable, n

    call check(nf90_create(path, nf90_netcdf4, file))
    call check(nf90_def_dim(file, 'x', g%nx, x))
    call check(nf90_def_dim(file, 'y', g%ny, y))
    call check(nf90_def_dim(file, 'time', nf90_unlimited, time))
    call check(nf90_def_var(file, 'time', nf90_double, [time], variable))
    call check(nf90_put_att(file, variable, 'units', 's'))
    do n = 1, size(field_names)
      call check(nf90_def_var(file, trim(field_names(n)), nf90_double, [x, y, time], variable, deflate_level=1))
      call check(nf90_put_att(file, variable, 'units', trim(field_units(n))))
    end do
    call check(nf90_enddef(file))
  end function

  subroutine put_fields(file, record, time, fields)
    integer, intent(in) :: file, record
    real(dp), intent(in) :: time, fields(:, :, :)
    integer :: variable, n

    call check(nf90_inq_varid(file, 'time', variable))
    call check(nf90_put_var(file, variable, time, [record]))
    do n = 1, size(field_names)
      call check(nf90_inq_varid(file, trim(field_names(n)), variable))
      call check(nf90_put_var(file, variable, fields(:, :, n), [1, 1, record]))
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
