! A reduction whose operation passes an internal procedure as an argument, which is standard Fortran 2008.
module operations
contains
  subroutine each(n, visit)
    interface; subroutine visit(i); end subroutine; end interface
    do i = 1, n; call visit(i); end do
  end subroutine
  subroutine add(a, b, n, datatype)
    integer :: n, datatype
    real(8) :: a(n), b(n)
    call each(n, one)
  contains
    subroutine one(i); b(i) = a(i) + b(i); end subroutine
  end subroutine
end module

program internal_op
  use mpi
  use operations
  real(8) :: x(2) = 1, y(2) = 0
  call MPI_Init(ierror)
  call MPI_Op_create(add, .true., iop, ierror)
  call MPI_Allreduce(x, y, 2, MPI_REAL8, iop, MPI_COMM_WORLD, ierror)
  print '(a, f4.1)', 'sum', y(1)
  call MPI_Finalize(ierror)
end
