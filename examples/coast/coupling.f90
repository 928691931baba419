! How the model and its I/O server, if it has one, share a job.
module coupling
  use mpi
  implicit none
  private
  public :: join_job, own_ranks, other_ranks, server, model_side, server_side

  integer, parameter :: model_side = 0, server_side = 1

  integer, protected :: own_ranks   ! the communicator of this program
  integer, protected :: other_ranks ! how many ranks the other program has
  integer, protected :: server      ! its rank in MPI_COMM_WORLD, or -1

contains

  subroutine join_job(side)
    integer, intent(in) :: side
    integer :: rank, ranks, own, ierror

    call MPI_Comm_rank(MPI_COMM_WORLD, rank, ierror)
    call MPI_Comm_size(MPI_COMM_WORLD, ranks, ierror)
    call MPI_Comm_split(MPI_COMM_WORLD, side, rank, own_ranks, ierror)
    call MPI_Comm_size(own_ranks, own, ierror)
    other_ranks = ranks - own
    server = merge(rank, -1, side == server_side)
    call MPI_Allreduce(MPI_IN_PLACE, server, 1, MPI_INTEGER, MPI_MAX, MPI_COMM_WORLD, ierror)
  end subroutine

end module
