! The tide runs in and out of a bay. This is plain MPI: nothing here knows of checkpoints or failures.
program coast
  use mpi
  use coupling
  use omp_lib, only: omp_set_num_threads
  use bay
  use shallow_water
  use report
  use history
  implicit none

  integer, parameter :: reports_per_tide = 12, reports_per_map = 6
  integer :: tides = 2, cells = 384, threads = 1
  character(4096) :: history_directory = '', until = '', weir = '', writers = 'one'
  integer :: rank, ranks, provided, reports, step, ierror
  type(ocean) :: sea
  type(archive) :: files

  call MPI_Init_thread(MPI_THREAD_FUNNELED, provided, ierror)
  call join_job(model_side)
  call MPI_Comm_rank(own_ranks, rank, ierror)
  call MPI_Comm_size(own_ranks, ranks, ierror)
  call read_options()
  call omp_set_num_threads(threads)

  sea = ocean_at_rest(grid_of(cells), rank, ranks)
  if (history_directory /= '') files = open_archive(trim(history_directory), sea%grid, rank, writers == 'all')
  if (server >= 0 .and. rank == 0) call send_to_server(0, [real(cells, dp)])
  do reports = 1, huge(reports) - 1
    do step = 1, sea%steps_per_tide / reports_per_tide
      call advance(sea)
    end do
    call print_diagnostics(sea)
    if (mod(reports, reports_per_map) == 1) call print_map(sea)
    if (history_directory /= '') call add_record(files, sea)
    if (server >= 0) call send_record(reports, sea)
    if (weir /= '') sea%has_weir = exists(weir)
    if (mod(reports, reports_per_tide) /= 0) cycle
    if (is_over(reports / reports_per_tide)) exit
  end do
  if (history_directory /= '') call close_archive(files)
  if (server >= 0) call send_to_server(reports + 1, [real(dp) ::])
  call print_result(sea)
  call MPI_Finalize(ierror)

contains

  logical function is_over(tides_done)
    integer, intent(in) :: tides_done
    is_over = tides_done == tides
    if (until /= '') is_over = exists(until)
  end function

  logical function exists(path)
    character(*), intent(in) :: path
    if (rank == 0) inquire (file=path, exist=exists)
    call MPI_Bcast(exists, 1, MPI_LOGICAL, 0, own_ranks, ierror)
  end function

  subroutine read_options()
    character(4096) :: name, text
    integer :: n

    do n = 1, command_argument_count(), 2
      call get_command_argument(n, name)
      call get_command_argument(n + 1, text)
      select case (name)
      case ('--tides'); tides = count_in(text)
      case ('--cells'); cells = count_in(text)
      case ('--threads'); threads = count_in(text)
      case ('--history'); history_directory = text
      case ('--writers'); writers = text
      case ('--until'); until = text
      case ('--weir'); weir = text
      case default; call stop_with_usage()
      end select
    end do
    if (writers /= 'one' .and. writers /= 'all') call stop_with_usage()
  end subroutine

  integer function count_in(text)
    character(*), intent(in) :: text
    integer :: status
    read (text, *, iostat=status) count_in
    if (status /= 0) call stop_with_usage()
    if (count_in < 1) call stop_with_usage()
  end function

  subroutine stop_with_usage()
    call say('usage: coast [--tides 2] [--cells 384 (along the bay)] [--threads 1 (per rank)]')
    call say('             [--history DIRECTORY (for netCDF files)] [--writers one|all (ranks that write them)]')
    call say('             [--until FILE (instead of --tides)] [--weir FILE (blow up once it appears)]')
    call MPI_Barrier(own_ranks, ierror)
    if (server >= 0) call MPI_Abort(MPI_COMM_WORLD, 2, ierror)
    call MPI_Finalize(ierror)
    stop 2, quiet=.true.
  end subroutine

end program
