! OpenMP's threads race to write to the rank's log. With an argument they also write files of their own. It goes on until there is a file called `stop`.
program races
    use mpi
    implicit none
    integer :: rank, error, step, block, diary, own
    logical :: ends
    character(20) :: name

    call MPI_Init(error)
    call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
    write (name, '("log.", i0)') rank
    open (newunit=diary, file=name)
    do step = 0, huge(step) - 1
        !$omp parallel do num_threads(4) schedule(dynamic) private(name, own)
        do block = 0, 11
            write (name, '(i0)') block
            write (diary, '(i0, 1x, a, 1x, i0, 1x, f3.1, a300)') step, trim(name), 12345, 0.5, ''
            if (block == 5) flush (diary)
            if (command_argument_count() == 0 .or. mod(step, 8) /= 0) cycle
            write (name, '("own.", i0, ".", i0)') rank, block
            open (newunit=own, file=name)
            write (own, *) step
            close (own)
        end do
        if (rank == 0) print '("step ", i0, " done")', step
        flush (6)
        inquire (file='stop', exist=ends)
        call MPI_Allreduce(MPI_IN_PLACE, ends, 1, MPI_LOGICAL, MPI_LOR, MPI_COMM_WORLD, error)
        if (ends) exit
    end do
    close (diary)
    call MPI_Finalize(error)
end program
