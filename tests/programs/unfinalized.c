/* The ranks part in ways that MPICH lets succeed.
 *
 *   odd      the odd ranks return from `main` without MPI_Finalize
 *   handler  all call it from an exit handler that is older than MPI_Init. The last first makes the file `late`, which all then look for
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
    start(&argc, &argv, 1, "odd|handler");
    MPI_Barrier(MPI_COMM_WORLD);
    if (!has_handler && rank % 2 == 0) MPI_Finalize();
}
