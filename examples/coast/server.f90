! The model's I/O server: a second program in the job, which writes the netCDF files while the model computes.
program coast_server
  use, intrinsic :: iso_c_binding, only: c_int
  use mpi
  use bay
  use coupling
  use history
  implicit none

  interface
    subroutine usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end subroutine
  end interface

  character(4096) :: directory
  real(dp), allocatable :: part(:), fields(:, :, :)
  integer :: ranks, n, ierror
  type(grid) :: g
  type(archive) :: files

  call MPI_Init(ierror)
  call join_job(server_side)
  call MPI_Comm_size(own_ranks, ranks, ierror)
  if (command_argument_count() /= 1 .or. ranks /= 1 .or. other_ranks == 0) then
    print '(a)', 'usage: mpiexec -n N coast [OPTIONS] : -n 1 coast-server DIRECTORY'
    call MPI_Abort(MPI_COMM_WORLD, 2, ierror)
  end if
  call get_command_argument(1, directory)

  call poll_for_part(tag_of(0))
  g = grid_of(nint(part(1)))
  files = open_archive(trim(directory), g, 0, .false.)
  allocate (fields(g%nx, g%ny, size(field_names)))
  do
    do n = 1, other_ranks
      call poll_for_part(tag_of(files%records + 1))
      if (size(part) == 0) cycle
      associate (w => nint(part(2)), e => nint(part(3)), s => nint(part(4)), north => nint(part(5)))
        fields(w:e, s:north, :) = reshape(part(6:), [e - w + 1, north - s + 1, size(field_names)])
      end associate
    end do
    if (size(part) == 0) exit
    call write_record(files, g, part(1), fields, fields(1, g%ny / 2, 1))
  end do
  call close_archive(files)
  call MPI_Finalize(ierror)

contains

  ! Real servers poll, since they have other work between messages. How often, and who comes first, is up to timing.
  subroutine poll_for_part(tag)
    integer, intent(in) :: tag
    integer :: status(MPI_STATUS_SIZE), length
    logical :: has_come

    do
      call MPI_Iprobe(MPI_ANY_SOURCE, tag, MPI_COMM_WORLD, has_come, status, ierror)
      if (has_come) exit
      call usleep(200)
    end do
    call MPI_Get_count(status, MPI_DOUBLE_PRECISION, length, ierror)
    if (allocated(part)) deallocate (part)
    allocate (part(length))
    call MPI_Recv(part, length, MPI_DOUBLE_PRECISION, status(MPI_SOURCE), tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE, ierror)
  end subroutine

end program
