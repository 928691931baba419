! Keeps gfortran's handlers, which print a backtrace. It goes on until there is a file `stop`.
program backtrace
    use mpi
    implicit none
    integer :: error
    logical :: is_told
    call MPI_Init(error)
    print '(a)', 'ready'
    do
        inquire (file='stop', exist=is_told)
        if (is_told) exit
        call MPI_Barrier(MPI_COMM_WORLD, error)
        call sleep(1)
    end do
    print '(a)', 'finished'
    call MPI_Finalize(error)
end program
