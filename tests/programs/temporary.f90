! Keeps a scratch unit open until there is a file `go`, and uses another before and after that.
program temporary
    use mpi
    implicit none
    integer :: error, kept, value
    logical :: is_told = .false.

    call MPI_Init(error)
    open (newunit=kept, status='scratch')
    write (kept, *) 7
    call use_scratch()
    call MPI_Barrier(MPI_COMM_WORLD, error)
    print '(a)', 'waiting for go'
    do while (.not. is_told)
        call sleep(1)
        inquire (file='go', exist=is_told)
    end do
    call use_scratch()
    rewind (kept)
    read (kept, *) value
    if (value /= 7) error stop 'the scratch unit has changed'
    call MPI_Finalize(error)
contains
    subroutine use_scratch()
        integer :: unit
        open (newunit=unit, status='scratch', form='unformatted')
        write (unit) 1
        close (unit)
    end subroutine
end program
