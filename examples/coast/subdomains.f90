! Shares the bay out so that every rank has about as much sea.
! Land costs little, so the rectangles differ in size, and in how many neighbours they have.
module subdomains
  use bay
  implicit none
  private
  public :: box, split_bay, grown, overlap, cells_in

  type :: box
    integer :: west, east, south, north ! inclusive
  end type

contains

  ! Every rank works out the same list, so nothing needs to be sent.
  function split_bay(g, ranks) result(boxes)
    type(grid), intent(in) :: g
    integer, intent(in) :: ranks
    type(box) :: boxes(ranks)
    call bisect(g, box(1, g%nx, 1, g%ny), boxes)
  end function

  ! Cuts across the longer side, where the sea on each side is in proportion to its ranks.
  recursive subroutine bisect(g, whole, parts)
    type(grid), intent(in) :: g
    type(box), intent(in) :: whole
    type(box), intent(out) :: parts(:)
    type(box) :: low, high
    integer :: half, i, j

    if (size(parts) == 1) then
      parts = whole
      return
    end if
    half = size(parts) / 2
    low = whole
    high = whole
    associate (w => whole%west, e => whole%east, s => whole%south, n => whole%north)
      if (e - w >= n - s) then
        low%east = w - 1 + lines_holding([(sea_in(g, box(i, i, s, n)), i = w, e)], half, size(parts))
        high%west = low%east + 1
      else
        low%north = s - 1 + lines_holding([(sea_in(g, box(w, e, j, j)), j = s, n)], half, size(parts))
        high%south = low%north + 1
      end if
    end associate
    call bisect(g, low, parts(:half))
    call bisect(g, high, parts(half + 1:))
  end subroutine

  ! How many of the leading lines hold `share` parts in `shares` of the sea. At least one is left over.
  pure integer function lines_holding(sea, share, shares) result(lines)
    integer, intent(in) :: sea(:), share, shares
    do lines = 1, size(sea) - 2
      if (real(sum(sea(:lines)), dp) * shares >= real(sum(sea), dp) * share) return
    end do
  end function

  pure integer function sea_in(g, b)
    type(grid), intent(in) :: g
    type(box), intent(in) :: b
    integer :: i, j
    sea_in = count([((is_sea(g, i, j), i = b%west, b%east), j = b%south, b%north)])
  end function

  ! The box with its halo.
  pure type(box) function grown(b)
    type(box), intent(in) :: b
    grown = box(b%west - 1, b%east + 1, b%south - 1, b%north + 1)
  end function

  pure type(box) function overlap(a, b)
    type(box), intent(in) :: a, b
    overlap = box(max(a%west, b%west), min(a%east, b%east), max(a%south, b%south), min(a%north, b%north))
  end function

  elemental integer function cells_in(b)
    type(box), intent(in) :: b
    cells_in = max(0, b%east - b%west + 1) * max(0, b%north - b%south + 1)
  end function

end module
