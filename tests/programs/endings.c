/* Ends badly, in one of several ways. It needs at least four ranks.
 *
 *   codes   after MPI_Finalize, rank 2 exits with 12 and rank 3 with 5
 *   abort   rank 2 calls MPI_Abort with 42, while the others wait for it
 *   crash   rank 2 has a segmentation fault, at the same point in every incarnation
 */
#include "testing.h"

#include <sys/resource.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "codes|abort|crash");
    for (int step = 0; step < 100; step++) pass_round(step);

    if (rank == 2) {
        puts("last words");
        fflush(stdout);
        if (!strcmp(argv[1], "abort")) MPI_Abort(MPI_COMM_WORLD, 42);
        if (!strcmp(argv[1], "crash")) {
            setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
            *(volatile int *)NULL = 0;
        }
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
    return rank == 2 ? 12 : rank == 3 ? 5 : 0;
}
