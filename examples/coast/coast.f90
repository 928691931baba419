! The tide runs in and out of a bay. This is plain MPI: nothing here knows of checkpoints or failures.
program coast
  use mpi
  use omp_lib, only: omp_set_num_threads
  use bay
  use shallow_water
  use report
  implicit none

  integer, parameter :: reports_per_tide = 12, reports_per_map = 6
  integer :: tides = 2, cells = 384, threads = 1
  integer :: rank, ranks, provided, reports, step, ierror
  type(ocean) :: sea

  call MPI_Init_thread(MPI_THREAD_FUNNELED, provided, ierror)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierror)
  call MPI_Comm_size(MPI_COMM_WORLD, ranks, ierror)
  call read_options()
  call omp_set_num_threads(threads)

  sea = ocean_at_rest(grid_of(cells), rank, ranks)
  do reports = 1, tides * reports_per_tide
    do step = 1, sea%steps_per_tide / reports_per_tide
      call advance(sea)
    end do
    call print_diagnostics(sea)
    if (mod(reports, reports_per_map) == 1) call print_map(sea)
  end do
  call print_result(sea)
  call MPI_Finalize(ierror)

contains

  subroutine read_options()
    character(32) :: name, text
    integer :: n, value, status

    do n = 1, command_argument_count(), 2
      call get_command_argument(n, name)
      call get_command_argument(n + 1, text)
      read (text, *, iostat=status) value
      if (status /= 0) call stop_with_usage()
      if (value < 1) call stop_with_usage()
      select case (name)
      case ('--tides'); tides = value
      case ('--cells'); cells = value
      case ('--threads'); threads = value
      case default; call stop_with_usage()
      end select
    end do
  end subroutine

  subroutine stop_with_usage()
    call say('usage: coast [--tides 2] [--cells 384 (along the bay)] [--threads 1 (per rank)]')
    call MPI_Finalize(ierror)
    stop 2, quiet=.true.
  end subroutine

end program
