! Sums the salinity of ten cells through a pointer to that component, for each number that the first cell may have.
program salinity
  use mpi_f08
  implicit none
  type cell
    integer(8) :: level, id
    real(8) :: salt, heat
  end type
  type(cell), allocatable, target :: cells(:)
  real(8), pointer :: salt(:)
  real(8) :: total(10)
  integer :: first, i, ranks, wrong = 0
  character(9) :: how
  call MPI_Init()
  call MPI_Comm_size(MPI_COMM_WORLD, ranks)
  call get_command_argument(1, how)
  allocate(cells(10))
  salt => cells%salt
  do first = 1, 991, 10
    do i = 1, 10
      cells(i) = cell(1, first + i - 1, 35 + i, 9)
    end do
    if (how == 'large-ids') cells%id = cells%id + 1000
    call global_sum(salt)
    if (any(total /= ranks * cells%salt)) then
      wrong = wrong + 1
      print '(a,i0,a,4f6.1)', 'first id ', first, ': ', total(:4)
    end if
  end do
  print '(a,i0)', 'wrong ', wrong
  call MPI_Finalize()
contains
  subroutine global_sum(field)
    real(8), pointer :: field(:)
    call MPI_Allreduce(field, total, size(field), MPI_REAL8, MPI_SUM, MPI_COMM_WORLD)
  end
end
