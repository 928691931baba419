! Prints what one reading of each clock costs, in nanoseconds. The readings have work between them, as a timer's do, and come from
! two depths of the stack by turns. Each figure is the median of many batches, less that of the work alone.
! With OpenMP the process has threads, and the readings are also timed inside a parallel region.
program readings
  use, intrinsic :: iso_c_binding
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use mpi
  implicit none
  interface
    integer(c_int) function gettimeofday(time, zone) bind(c)
      import
      integer(c_long) :: time(2)
      type(c_ptr), value :: zone
    end function
  end interface

  integer, parameter :: batches = 1001, per_batch = 50, work = 1000
  character(*), parameter :: names(4) = [character(12) :: 'MPI_Wtime', 'CPU_TIME', 'system_clock', 'gettimeofday']
  integer(int64), volatile :: state = 1
  integer :: provided, ierror

  call MPI_Init_thread(MPI_THREAD_FUNNELED, provided, ierror)
  !$omp parallel num_threads(2)
  !$omp master
  !$ call report('/region')
  !$omp end master
  !$omp end parallel
  call report('')
  call MPI_Finalize(ierror)

contains

  subroutine report(suffix)
    character(*), intent(in) :: suffix
    real(real64) :: extra(batches)
    integer :: clock, n
    do clock = 1, size(names)
      do n = 1, batches
        extra(n) = batch(clock)
        extra(n) = extra(n) - batch(0)
      end do
      print '("READING ", 2a, 1x, i0)', trim(names(clock)), suffix, &
        nint(1e9 / per_batch * minval(extra, [(2 * count(extra <= extra(n)) > batches, n = 1, batches)]))
    end do
  end subroutine

  real(real64) function batch(clock)
    integer, intent(in) :: clock
    integer(int64) :: x
    integer :: n, i
    logical :: has_mail
    ! A parallel region has only so many recorded readings between two other calls.
    call MPI_Iprobe(0, 0, MPI_COMM_WORLD, has_mail, MPI_STATUS_IGNORE, ierror)
    batch = MPI_Wtime()
    do n = 1, per_batch
      x = state
      do i = 1, work
        x = ieor(x, shiftl(x, 13))
        x = ieor(x, shiftr(x, 7))
        x = ieor(x, shiftl(x, 17))
      end do
      state = x
      call read_clock(clock, mod(n, 2))
    end do
    batch = MPI_Wtime() - batch
  end function

  recursive subroutine read_clock(clock, depth)
    integer, intent(in) :: clock, depth
    real(real64) :: seconds
    integer(int64) :: ticks(2)
    if (depth > 0) then
      call read_clock(clock, depth - 1)
    else if (clock == 1) then
      seconds = MPI_Wtime()
    else if (clock == 2) then
      call cpu_time(seconds)
    else if (clock == 3) then
      call system_clock(ticks(1))
    else if (clock == 4) then
      if (gettimeofday(ticks, c_null_ptr) /= 0) error stop
    end if
    state = state + 1
  end subroutine

end program
