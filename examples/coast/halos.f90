! Swaps the edges of a field with the neighbouring ranks, and unpacks them in whatever order they arrive.
module halos
  use mpi
  use coupling
  use bay, only: dp
  use subdomains
  implicit none
  private
  public :: halo, halo_of, exchange

  type :: neighbour
    integer :: rank
    type(box) :: sent, received
    real(dp), allocatable :: outgoing(:), incoming(:)
  end type

  type :: halo
    type(box) :: extent
    type(neighbour), allocatable :: neighbours(:)
  end type

  ! Fields are swapped one at a time, or the two components of the current together.
  interface exchange
    module procedure exchange_one, exchange_two
  end interface

contains

  type(halo) function halo_of(rank, boxes) result(h)
    integer, intent(in) :: rank
    type(box), intent(in) :: boxes(0:)
    integer, allocatable :: ranks(:)
    integer :: r, n

    h%extent = grown(boxes(rank))
    ranks = pack([(r, r = 0, size(boxes) - 1)], &
                 [(r /= rank .and. cells_in(overlap(h%extent, boxes(r))) > 0, r = 0, size(boxes) - 1)])
    allocate (h%neighbours(size(ranks)))
    do n = 1, size(ranks)
      associate (other => h%neighbours(n))
        other%rank = ranks(n)
        other%sent = overlap(boxes(rank), grown(boxes(ranks(n))))
        other%received = overlap(h%extent, boxes(ranks(n)))
        allocate (other%outgoing(2 * cells_in(other%sent)), other%incoming(2 * cells_in(other%received)))
      end associate
    end do
  end function

  subroutine exchange_one(h, field)
    type(halo), intent(inout), asynchronous :: h
    real(dp), intent(inout) :: field(h%extent%west:, h%extent%south:)
    integer :: receives(size(h%neighbours)), sends(size(h%neighbours)), n, arrived, ierror

    call pack_edges(h, field, 1)
    call start(h, 1, receives, sends)
    do n = 1, size(receives)
      call MPI_Waitany(size(receives), receives, arrived, MPI_STATUS_IGNORE, ierror)
      call unpack_edge(h, arrived, field, 1)
    end do
    call MPI_Waitall(size(sends), sends, MPI_STATUSES_IGNORE, ierror)
  end subroutine

  subroutine exchange_two(h, first, second)
    type(halo), intent(inout), asynchronous :: h
    real(dp), intent(inout), dimension(h%extent%west:, h%extent%south:) :: first, second
    integer, dimension(size(h%neighbours)) :: receives, sends, arrived
    integer :: n, arrivals, ierror

    call pack_edges(h, first, 1)
    call pack_edges(h, second, 2)
    call start(h, 2, receives, sends)
    do while (any(receives /= MPI_REQUEST_NULL))
      call MPI_Waitsome(size(receives), receives, arrivals, arrived, MPI_STATUSES_IGNORE, ierror)
      do n = 1, arrivals
        call unpack_edge(h, arrived(n), first, 1)
        call unpack_edge(h, arrived(n), second, 2)
      end do
    end do
    call MPI_Waitall(size(sends), sends, MPI_STATUSES_IGNORE, ierror)
  end subroutine

  subroutine start(h, fields, receives, sends)
    type(halo), intent(inout), asynchronous :: h
    integer, intent(in) :: fields
    integer, intent(out) :: receives(:), sends(:)
    integer, parameter :: tag = 0
    integer :: n, ierror

    do n = 1, size(h%neighbours)
      associate (other => h%neighbours(n))
        call MPI_Irecv(other%incoming, fields * cells_in(other%received), MPI_DOUBLE_PRECISION, other%rank, tag, &
                       own_ranks, receives(n), ierror)
        call MPI_Isend(other%outgoing, fields * cells_in(other%sent), MPI_DOUBLE_PRECISION, other%rank, tag, &
                       own_ranks, sends(n), ierror)
      end associate
    end do
  end subroutine

  ! `place` says whether the field comes first or second in each message.
  subroutine pack_edges(h, field, place)
    type(halo), intent(inout), asynchronous :: h
    real(dp), intent(in) :: field(h%extent%west:, h%extent%south:)
    integer, intent(in) :: place
    integer :: n, cells

    do n = 1, size(h%neighbours)
      associate (b => h%neighbours(n)%sent, message => h%neighbours(n)%outgoing)
        cells = cells_in(b)
        message((place - 1) * cells + 1:place * cells) = reshape(field(b%west:b%east, b%south:b%north), [cells])
      end associate
    end do
  end subroutine

  subroutine unpack_edge(h, n, field, place)
    type(halo), intent(in), asynchronous :: h
    integer, intent(in) :: n, place
    real(dp), intent(inout) :: field(h%extent%west:, h%extent%south:)

    associate (b => h%neighbours(n)%received, message => h%neighbours(n)%incoming)
      field(b%west:b%east, b%south:b%north) = &
        reshape(message((place - 1) * cells_in(b) + 1:), [b%east - b%west + 1, b%north - b%south + 1])
    end associate
  end subroutine

end module
