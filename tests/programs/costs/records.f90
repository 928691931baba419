! Writes 4 MiB in unformatted records of 4 KiB.
program records
    use mpi
    implicit none
    integer :: error, unit, record
    real(8) :: values(512) = 1
    call MPI_Init(error)
    open (newunit=unit, file='records.bin', form='unformatted')
    do record = 1, 1024
        write (unit) values
    end do
    close (unit)
    call MPI_Finalize(error)
end program
