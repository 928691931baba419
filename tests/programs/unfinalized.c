/* The ranks part in ways that MPICH lets succeed.
 *
 *   odd      the odd ranks return from `main` without MPI_Finalize
 *   handler  all call it from an exit handler that is older than MPI_Init. The last first makes the file `late`, which all then look for
 *   NUMBER   the ranks whose bits are set in it return without MPI_Finalize. The others do as in `handler`, from `main`
 *   first    rank 0 returns without MPI_Finalize, and rank 1 never calls it. The others say if they get past it
 */
#include "testing.h"

static void finalize(void) {
    if (rank == size - 1) usleep(300000), fclose(fopen("late", "w"));
    MPI_Finalize();
    if (access("late", F_OK) != 0) _exit(3);
}

int main(int argc, char **argv) {
    int has_handler = !strcmp(argv[1], "handler");
    if (has_handler) atexit(finalize);
    start(&argc, &argv, 1, "odd|handler|NUMBER|first");
    MPI_Barrier(MPI_COMM_WORLD);
    if (!strcmp(argv[1], "odd") && rank % 2 == 0) MPI_Finalize();
    long leavers = strtol(argv[1], NULL, 0);
    if (leavers && !(leavers >> rank & 1)) finalize();
    if (!strcmp(argv[1], "first") && rank > 0) {
        while (rank == 1) pause();
        MPI_Finalize();
        puts("returned");
    }
}
