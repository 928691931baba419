! OpenMP's threads add up reals, whose bits go to the other ranks. It goes on until there is a file called `stop`.
program lone_sums
    implicit none
    include 'mpif.h'
    integer :: rank, error, step, part
    logical :: ends
    real(8) :: lone, counted, sums(3)
    real(4) :: single

    call MPI_Init(error)
    call MPI_Comm_rank(MPI_COMM_WORLD, rank, error)
    do step = 0, huge(step) - 1
        lone = 0; single = 0; counted = 0
        !$omp parallel do num_threads(4) reduction(+ : lone)
        do part = 1, 4
            lone = lone + term(part)
        end do
        !$omp parallel do num_threads(4) reduction(+ : single)
        do part = 1, 4
            single = single + real(term(part))
        end do
        !$omp parallel do num_threads(4)
        do part = 1, 8
            call add(term(part))
        end do
        sums = [lone, dble(single), counted]
        call MPI_Allreduce(MPI_IN_PLACE, sums, 3, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, error)
        if (rank == 0) print '("step ", i0, 3(1x, es23.16))', step, sums
        flush (6)
        inquire (file='stop', exist=ends)
        call MPI_Allreduce(MPI_IN_PLACE, ends, 1, MPI_LOGICAL, MPI_LOR, MPI_COMM_WORLD, error)
        if (ends) exit
    end do
    call MPI_Finalize(error)
contains
    real(8) function term(part)
        integer, value :: part
        interface
            subroutine usleep(microseconds) bind(C)
                integer, value :: microseconds
            end subroutine
        end interface
        call usleep(100)
        term = (-7.3d0)**part / (step + 3)
    end function

    subroutine add(amount)
        real(8), value :: amount
        !$omp atomic
        counted = counted + amount
    end subroutine
end program
