/* Ranks that are out of step with the rest: the last one is done at once, and rank 0 is always in the middle of a
 * line. The others go on until there is a file called `stop`. With `waits` they pass messages round, so the last rank
 * waits in `MPI_Finalize`. With `exits` all have passed that call, so it exits, and the others each count their own rounds. */
#include "testing.h"

#include <sys/epoll.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "waits|exits|holds");
    int has_mpi = !strcmp(argv[1], "waits"), round = 0;
    MPI_Comm rest;
    MPI_Comm_split(MPI_COMM_WORLD, rank == size - 1, 0, &rest);
    /* `holds` is `exits`, but first the last rank holds what no checkpoint can bring back, until there is a file called `go`. */
    int holds = !strcmp(argv[1], "holds");
    if (holds && rank == size - 1) epoll_create(1);
    while (holds && !is_told("go")) usleep(5000);
    if (!has_mpi) MPI_Finalize();
    if (rank == size - 1) puts("the last rank has gone"), fflush(stdout);
    for (int is_over = rank == size - 1; !is_over; round++) {
        if (rank == 0) printf("%sround %d", round ? " is whole\n" : "", round);
        if (rank == 1) printf("rank 1 passed %d\n", round);
        fflush(stdout);
        usleep(5000);
        is_over = (rank == 0 || !has_mpi) && access("stop", F_OK) == 0;
        if (!has_mpi) continue;
        MPI_Bcast(&is_over, 1, MPI_INT, 0, rest);
        MPI_Barrier(rest);
    }
    if (rank == 0) puts(" is whole");
    printf("count of rank %d: %d\n", rank, round);
    if (has_mpi) MPI_Finalize();
}
