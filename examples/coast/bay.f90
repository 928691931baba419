! The geography: a bay open to the sea in the west, with a headland, three islands and a river mouth.
module bay
  use, intrinsic :: iso_fortran_env, only: dp => real64
  implicit none
  private
  public :: dp, grid, grid_of, depth_at, is_sea

  real(dp), parameter :: length = 96.0_dp, width = 48.0_dp ! km

  ! Cell (i, j) has i running east from the open sea, and j north.
  type :: grid
    integer :: nx, ny
    real(dp) :: dx ! m
  end type

  type :: ellipse
    real(dp) :: x, y, rx, ry ! km
  end type

  type(ellipse), parameter :: basins(*) = [ &
    ellipse(0, 24, 30, 22), ellipse(44, 25, 34, 21), ellipse(72, 15, 16, 10), ellipse(80, 36, 15, 3.5_dp)]
  type(ellipse), parameter :: islands(*) = [ &
    ellipse(24, 3, 5, 14), ellipse(28, 31, 5, 4), ellipse(49, 19, 7, 4), ellipse(57, 34, 3, 3)]

contains

  pure type(grid) function grid_of(cells_along)
    integer, intent(in) :: cells_along
    grid_of = grid(cells_along, nint(cells_along * width / length), 1000 * length / cells_along)
  end function

  ! The depth at rest in metres, or zero on land and outside the grid.
  ! The shore is a step that the tide never uncovers, so cells do not dry out.
  pure real(dp) function depth_at(g, i, j) result(depth)
    type(grid), intent(in) :: g
    integer, intent(in) :: i, j
    real(dp) :: x, y, offshore

    depth = 0
    if (i < 1 .or. i > g%nx .or. j < 1 .or. j > g%ny) return
    x = (i - 0.5_dp) * g%dx / 1000
    y = (j - 0.5_dp) * g%dx / 1000
    offshore = min(maxval(inside(basins, x, y)), -maxval(inside(islands, x, y)))
    if (offshore > 0) depth = 6 + 24 * offshore * (1 - 0.7_dp * x / length)
  end function

  pure logical function is_sea(g, i, j)
    type(grid), intent(in) :: g
    integer, intent(in) :: i, j
    is_sea = depth_at(g, i, j) > 0
  end function

  ! One at the centre, zero on the edge, and negative outside.
  elemental real(dp) function inside(e, x, y)
    type(ellipse), intent(in) :: e
    real(dp), intent(in) :: x, y
    inside = 1 - ((x - e%x) / e%rx)**2 - ((y - e%y) / e%ry)**2
  end function

end module
