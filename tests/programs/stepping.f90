! Does what stepping.c does. It opens its history before MPI_Init.
program stepping
    use mpi
    use iso_c_binding
    implicit none
    interface
        integer(c_int) function usleep(microseconds) bind(c)
            import
            integer(c_int), value :: microseconds
        end
    end interface
    integer :: rank, step, total, history, error
    logical :: is_over

    open(newunit=history, file='out/history', position='append', action='write')
    call mpi_init(error)
    call mpi_comm_rank(mpi_comm_world, rank, error)
    do step = 1, huge(step) - 1
        inquire(file='stop', exist=is_over)
        call mpi_bcast(is_over, 1, mpi_logical, 0, mpi_comm_world, error)
        if (is_over) exit
        call mpi_allreduce(step * (rank + 1), total, 1, mpi_integer, mpi_sum, mpi_comm_world, error)
        error = usleep(10000)
        if (rank /= 0) cycle
        write(history, '(a, i0, a, i0)') 'step ', step, ' ', total
        flush(history)
        print '(a, i0, a, i0)', 'step ', step, ' ', total
    end do
    call mpi_finalize(error)
end
