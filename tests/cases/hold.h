/* Keeps a program of a fixed length from ending before its fault has struck, however late that is. */
#include <mpi.h>
#include <unistd.h>

/* All ranks call this. They go on exchanging messages for as long as there is a file `hold`. */
static void hold(void) {
    int rank, is_held;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (;; usleep(20000)) {
        is_held = rank == 0 && access("hold", F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &is_held, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        if (!is_held) return;
    }
}
