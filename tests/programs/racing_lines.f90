! Four threads race to print a line for each cell. Then it goes on until there is a file called `stop`.
program racing_lines
    use mpi
    implicit none
    integer :: cell, error
    logical :: is_told
    call MPI_Init(error)
    !$omp parallel do num_threads(4) schedule(static, 1)
    do cell = 1, 2000
        print '(a, i0)', 'cell ', cell
    end do
    print '(a)', 'ready'
    is_told = .false.
    do while (.not. is_told)
        call sleep(1)
        call MPI_Barrier(MPI_COMM_WORLD, error)
        inquire (file='stop', exist=is_told)
    end do
    call MPI_Finalize(error)
end program
