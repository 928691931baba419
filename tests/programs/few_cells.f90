! Broadcasts one component of a few cells, through a pointer.
program few_cells
  use mpi_f08
  implicit none
  type cell
    real(8) :: salt, heat
  end type
  type(cell), allocatable, target :: cells(:)
  real(8), pointer :: salt(:)
  call MPI_Init()
  allocate(cells(3 + command_argument_count()), source=cell(35, 9))
  salt => cells%salt
  call share(salt)
  call MPI_Finalize()
contains
  subroutine share(field)
    real(8), pointer :: field(:)
    call MPI_Bcast(field, size(field), MPI_REAL8, 0, MPI_COMM_WORLD)
  end
end
