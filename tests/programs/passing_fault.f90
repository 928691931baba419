! Keeps gfortran's handlers, and goes on until there is a file `stop`. It makes a wild store if its priority, which is not recorded, is 19.
program passing_fault
    use mpi
    use iso_c_binding
    implicit none
    interface
        integer(c_int) function getpriority(which, who) bind(C)
            import c_int
            integer(c_int), value :: which, who
        end function
    end interface
    integer, pointer, volatile :: nowhere => null()
    integer :: error
    logical :: is_told
    call MPI_Init(error)
    print '(a)', 'ready'
    do
        inquire (file='stop', exist=is_told)
        if (getpriority(0, 0) == 19) nowhere = 1
        if (is_told) exit
        call MPI_Barrier(MPI_COMM_WORLD, error)
        call sleep(1)
    end do
    print '(a)', 'finished'
    call MPI_Finalize(error)
end program
