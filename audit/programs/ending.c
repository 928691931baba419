/* Programs that must not end with 0.
 *
 * usage: ending FOLDER codes|abort|crash|diverge      (4 or more ranks) */
#include "record.h"
#include <mpi.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    folder = argv[1];
    const char *how = argv[2];
    long value = 0;
    for (int i = 0; i < 20; i++) MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 2 && !strcmp(how, "abort")) MPI_Abort(MPI_COMM_WORLD, 42);
    if (rank == 2 && !strcmp(how, "crash")) *(volatile int *)value = 1;
    if (!strcmp(how, "diverge")) {
        /* Rank 2 tells everyone its real pid, and its first incarnation then kills itself. */
        value = real_pid();
        MPI_Bcast(&value, 1, MPI_LONG, 2, MPI_COMM_WORLD);
        MPI_Barrier(MPI_COMM_WORLD);
        char path[4096];
        snprintf(path, sizeof path, "%s/died", folder);
        if (rank == 2 && raw(SYS_mkdirat, AT_FDCWD, (long)path, 0700, 0) == 0) raw(SYS_kill, real_pid(), 9, 0, 0);
        MPI_Barrier(MPI_COMM_WORLD);
        printf("rank %d believes %ld\n", rank, value);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
    return strcmp(how, "codes") ? 0 : rank == 1 ? 9 : rank == 3 ? 5 : 0;
}
