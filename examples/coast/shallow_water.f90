! The shallow-water equations with rotation and bottom friction, stepped forward-backward on a C grid.
!
!            v(i,j)
!          +---^---+
!          |  eta  > u(i,j)
!          +-------+
!
! A cell's next value comes from its neighbours by the same arithmetic wherever the bay was cut, so
! the answer has the same bits on any number of ranks and threads.
module shallow_water
  use bay
  use subdomains
  use halos
  implicit none
  private
  public :: ocean, ocean_at_rest, advance, speed_at, tidal_period

  real(dp), parameter :: gravity = 9.81_dp, coriolis = 1.1e-4_dp, drag = 2.5e-3_dp
  real(dp), parameter :: tidal_period = 44712, tidal_amplitude = 1.2_dp ! the moon's M2, in s and m
  real(dp), parameter :: fastest_wave = 18 ! m/s, at high water in the deepest place

  ! One rank's part of the bay. The arrays are indexed by grid cell, and include the halo.
  type :: ocean
    type(grid) :: grid
    type(box) :: own
    type(halo) :: halo
    integer :: step = 0, steps_per_tide
    real(dp) :: dt
    logical :: has_weir = .false.
    real(dp), allocatable, dimension(:, :) :: depth, eta, u, v, next_eta, next_u, next_v
  end type

contains

  type(ocean) function ocean_at_rest(g, rank, ranks) result(o)
    type(grid), intent(in) :: g
    integer, intent(in) :: rank, ranks
    type(box) :: boxes(0:ranks - 1)
    integer :: i, j

    boxes = split_bay(g, ranks)
    if (any(cells_in(boxes) == 0)) error stop "coast: the grid is too small for this many ranks. Raise --cells."
    o%grid = g
    o%own = boxes(rank)
    o%halo = halo_of(rank, boxes)
    o%steps_per_tide = 12 * ceiling(tidal_period / 12 * fastest_wave / (0.5_dp * g%dx))
    o%dt = tidal_period / o%steps_per_tide
    associate (b => o%halo%extent)
      allocate (o%eta(b%west:b%east, b%south:b%north), source=0.0_dp)
      allocate (o%depth, o%u, o%v, o%next_eta, o%next_u, o%next_v, source=o%eta)
      do concurrent(i=b%west:b%east, j=b%south:b%north)
        o%depth(i, j) = depth_at(g, i, j)
      end do
    end associate
  end function

  subroutine advance(o)
    type(ocean), intent(inout) :: o
    o%step = o%step + 1
    call move_surface(o)
    if (o%has_weir) call spill_over_weir(o)
    call exchange(o%halo, o%eta)
    call accelerate(o)
    call exchange(o%halo, o%u, o%v)
  end subroutine

  ! Continuity: the surface falls by what flows out of the cell. At the mouth it follows the tide.
  subroutine move_surface(o)
    type(ocean), intent(inout) :: o
    real(dp) :: outflow, sea_level
    integer :: i, j

    sea_level = tide(real(mod(o%step, o%steps_per_tide), dp) / o%steps_per_tide)
    !$omp parallel do private(i, outflow)
    do j = o%own%south, o%own%north
      do i = o%own%west, o%own%east
        if (o%depth(i, j) <= 0) cycle
        outflow = (flux(o, o%u(i, j), i, j, i + 1, j) - flux(o, o%u(i - 1, j), i - 1, j, i, j)) &
                  + (flux(o, o%v(i, j), i, j, i, j + 1) - flux(o, o%v(i, j - 1), i, j - 1, i, j))
        o%next_eta(i, j) = merge(sea_level, o%eta(i, j) - o%dt / o%grid%dx * outflow, i == 1)
      end do
    end do
    call swap(o%eta, o%next_eta)
  end subroutine

  ! A bug on purpose, for docs/replaying.md to find: nothing checks that the water is above the crest.
  subroutine spill_over_weir(o)
    type(ocean), intent(inout) :: o
    real(dp), parameter :: crest = 4
    real(dp) :: head
    integer :: i, j

    i = o%grid%nx / 4
    j = o%grid%ny / 2
    if (i < o%own%west .or. i > o%own%east .or. j < o%own%south .or. j > o%own%north) return
    head = o%eta(i, j) - crest
    o%eta(i, j) = o%eta(i, j) - o%dt / o%grid%dx * 1.7_dp * head * sqrt(head)
  end subroutine

  ! Momentum: water runs down the slope and turns to the right. Nothing flows through a shore.
  subroutine accelerate(o)
    type(ocean), intent(inout) :: o
    real(dp) :: across
    integer :: i, j

    !$omp parallel do private(i, across)
    do j = o%own%south, o%own%north
      do i = o%own%west, o%own%east
        if (o%depth(i, j) <= 0) cycle
        if (o%depth(i + 1, j) > 0) then
          across = ((o%v(i, j) + o%v(i + 1, j)) + (o%v(i, j - 1) + o%v(i + 1, j - 1))) / 4
          o%next_u(i, j) = pushed(o, o%u(i, j), across, o%eta(i + 1, j) - o%eta(i, j), column(o, i, j, i + 1, j))
        end if
        if (o%depth(i, j + 1) > 0) then
          across = ((o%u(i, j) + o%u(i, j + 1)) + (o%u(i - 1, j) + o%u(i - 1, j + 1))) / 4
          o%next_v(i, j) = pushed(o, o%v(i, j), -across, o%eta(i, j + 1) - o%eta(i, j), column(o, i, j, i, j + 1))
        end if
      end do
    end do
    call swap(o%u, o%next_u)
    call swap(o%v, o%next_v)
  end subroutine

  ! One component of the current a step later. Friction is implicit, so it can never reverse the flow.
  pure real(dp) function pushed(o, along, leftward, rise, thickness)
    type(ocean), intent(in) :: o
    real(dp), intent(in) :: along, leftward, rise, thickness
    pushed = (along + o%dt * (coriolis * leftward - gravity * rise / o%grid%dx)) &
             / (1 + o%dt * drag * sqrt(along**2 + leftward**2) / thickness)
  end function

  ! What flows from one cell to the next. The surface is taken from upstream: with the mean of the
  ! two, ripples grow in fast currents until they swamp the tide.
  pure real(dp) function flux(o, current, i, j, k, l)
    type(ocean), intent(in) :: o
    real(dp), intent(in) :: current
    integer, intent(in) :: i, j, k, l
    flux = current * ((o%depth(i, j) + o%depth(k, l)) / 2 + merge(o%eta(i, j), o%eta(k, l), current > 0))
  end function

  ! The height of the water between two cells.
  pure real(dp) function column(o, i, j, k, l)
    type(ocean), intent(in) :: o
    integer, intent(in) :: i, j, k, l
    column = ((o%depth(i, j) + o%eta(i, j)) + (o%depth(k, l) + o%eta(k, l))) / 2
  end function

  pure real(dp) function speed_at(o, i, j)
    type(ocean), intent(in) :: o
    integer, intent(in) :: i, j
    speed_at = sqrt((o%u(i - 1, j) + o%u(i, j))**2 + (o%v(i, j - 1) + o%v(i, j))**2) / 2
  end function

  ! The sea level at a fraction of the tidal period. This is Bhaskara's approximation of the sine,
  ! because the last bit of the library's depends on the processor.
  pure real(dp) function tide(phase)
    real(dp), intent(in) :: phase
    real(dp) :: x
    x = mod(2 * phase, 1.0_dp)
    tide = sign(tidal_amplitude, 0.5_dp - phase) * 16 * x * (1 - x) / (5 - 4 * x * (1 - x))
  end function

  subroutine swap(a, b)
    real(dp), allocatable, intent(inout) :: a(:, :), b(:, :)
    real(dp), allocatable :: held(:, :)
    call move_alloc(a, held)
    call move_alloc(b, a)
    call move_alloc(held, b)
  end subroutine

end module
