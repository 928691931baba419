! What the run shows: diagnostics, a map and the final digest. Every rank calls these, and rank 0 prints.
! Ranks combine only maxima and whole numbers, which come out the same in any order.
module report
  use, intrinsic :: iso_fortran_env, only: int64, output_unit
  use mpi
  use coupling
  use bay
  use shallow_water
  implicit none
  private
  public :: say, print_diagnostics, print_map, print_result

contains

  subroutine say(line)
    character(*), intent(in) :: line
    integer :: rank, ierror
    call MPI_Comm_rank(own_ranks, rank, ierror)
    if (rank /= 0) return
    write (output_unit, '(a)') trim(line)
    flush (output_unit)
  end subroutine

  subroutine print_diagnostics(o)
    type(ocean), intent(in) :: o
    real(dp) :: own(3), extremes(3)
    character(100) :: line
    integer :: i, j, ierror

    own = -huge(own)
    do j = o%own%south, o%own%north
      do i = o%own%west, o%own%east
        if (o%depth(i, j) > 0) own = max(own, [-o%eta(i, j), o%eta(i, j), speed_at(o, i, j)])
      end do
    end do
    if (any(o%eta /= o%eta)) own = huge(own) ! max passes over a NaN
    call MPI_Allreduce(own, extremes, size(own), MPI_DOUBLE_PRECISION, MPI_MAX, own_ranks, ierror)
    write (line, '("hour ", f5.1, "   water level ", sp, f5.2, " to ", f5.2, ss, " m   fastest current ", f4.2, " m/s")') &
      o%step * o%dt / 3600, -extremes(1), extremes(2), extremes(3)
    call say(line)
    if (any(extremes > 5)) error stop "coast: the solution has become unstable."
  end subroutine

  ! The current's speed, from blank in slack water to @ in a race. Land is #.
  subroutine print_map(o)
    type(ocean), intent(in) :: o
    integer, parameter :: columns = 78, rows = 20
    character(*), parameter :: shades = ' .-~=*@#'
    real(dp), parameter :: speed_per_shade = 0.2_dp
    integer :: own(columns, rows), map(columns, rows), x, y, i, j, ierror
    character(columns) :: line

    own = 0
    do y = 1, rows
      do x = 1, columns
        i = 1 + (2 * x - 1) * o%grid%nx / (2 * columns)
        j = 1 + (2 * y - 1) * o%grid%ny / (2 * rows)
        if (i < o%own%west .or. i > o%own%east .or. j < o%own%south .or. j > o%own%north) cycle
        own(x, y) = len(shades)
        if (o%depth(i, j) > 0) own(x, y) = min(1 + int(speed_at(o, i, j) / speed_per_shade), len(shades) - 1)
      end do
    end do
    map = 1
    call MPI_Reduce(own, map, size(map), MPI_INTEGER, MPI_MAX, 0, own_ranks, ierror)
    do y = rows, 1, -1
      write (line, '(*(a))') (shades(map(x, y):map(x, y)), x = 1, columns)
      call say(line)
    end do
  end subroutine

  ! A digest of every bit of the surface and the current, and of where each value lies.
  subroutine print_result(o)
    type(ocean), intent(in) :: o
    integer(int64) :: own, total
    character(32) :: line
    integer :: i, j, ierror

    own = 0
    do j = o%own%south, o%own%north
      do i = o%own%west, o%own%east
        own = own + mixed(mixed(mixed(int(j, int64) * o%grid%nx + i, o%eta(i, j)), o%u(i, j)), o%v(i, j))
      end do
    end do
    total = 0
    call MPI_Reduce(own, total, 1, MPI_INTEGER8, MPI_SUM, 0, own_ranks, ierror)
    write (line, '("RESULT coast ", z12.12)') total
    call say(line)
  end subroutine

  ! Hashes stay below 2**31, because Fortran gives overflow no meaning.
  pure integer(int64) function mixed(hash, value)
    integer(int64), intent(in) :: hash
    real(dp), intent(in) :: value
    integer(int64), parameter :: prime = 2147483647
    integer(int64) :: bits
    bits = transfer(value, bits)
    mixed = mod(mod(hash**2 + ibits(bits, 0, 32), prime)**2 + ibits(bits, 32, 32), prime)
  end function

end module
