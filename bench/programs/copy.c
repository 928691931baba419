/* A bare copy of 256 MiB into memory that has been touched: the least that a checkpoint's pause could be.
 * Ranks pause together and share the memory's bandwidth, so it is timed on all at once as well as on one alone.
 */
#include "state.h"
#include <string.h>

enum { MIB = 256, REPEATS = 5 };

static double milliseconds_to_copy(struct state *to, const struct state *from) {
    double start = MPI_Wtime();
    for (int turn = 0; turn < REPEATS; turn++) memcpy(to->cell, from->cell, MIB << 20), to->cell[turn]++, MPI_Wtime();
    return (MPI_Wtime() - start) / REPEATS * 1e3;
}

int main(int argc, char **argv) {
    int rank, size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    struct state from = state_of(MIB), to = state_of(MIB);
    seed(&from, rank), seed(&to, rank);

    MPI_Barrier(MPI_COMM_WORLD);
    double own = milliseconds_to_copy(&to, &from), sum;
    MPI_Reduce(&own, &sum, 1, MPI_DOUBLE, MPI_SUM, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("COPY together_ms=%.1f alone_ms=%.1f\n", sum / size, milliseconds_to_copy(&to, &from));
    print_result(&to, "copy", rank);
    MPI_Finalize();
}
