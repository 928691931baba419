program world_size
    use mpi
    integer :: rank, ranks, error
    call mpi_init(error)
    call mpi_comm_rank(mpi_comm_world, rank, error)
    call mpi_comm_size(mpi_comm_world, ranks, error)
    if (rank == 0) print '(i0)', ranks
    call mpi_finalize(error)
end
