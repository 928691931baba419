/* Ranks that are out of step with the rest: the last one exits at once, and rank 0 is always in the middle of a
 * line. The others pass messages round until there is a file called `stop`. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    MPI_Comm rest;
    MPI_Comm_split(MPI_COMM_WORLD, rank == size - 1, 0, &rest);
    if (rank == size - 1) puts("the last rank has gone");
    for (int round = 0, is_over = rank == size - 1; !is_over; round++) {
        if (rank == 0) printf("%sround %d", round ? " is whole\n" : "", round);
        if (rank == 1) printf("rank 1 passed %d\n", round);
        fflush(stdout);
        usleep(5000);
        is_over = rank == 0 && access("stop", F_OK) == 0;
        MPI_Bcast(&is_over, 1, MPI_INT, 0, rest);
        MPI_Barrier(rest);
    }
    if (rank == 0) puts(" is whole");
    MPI_Finalize();
}
