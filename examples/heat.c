/* Heat spreads along a rod, of which each rank has one piece. It is plain MPI, and knows nothing of Regrow.
 *
 * usage: heat ROUNDS [FILE]     It ends early once FILE exists.
 */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { CELLS = 8, STEPS_PER_ROUND = 100 };

/* The first and the last cell are copies of the neighbours'. */
static void step(double rod[CELLS + 2], int left, int right) {
    MPI_Sendrecv(&rod[1], 1, MPI_DOUBLE, left, 0, &rod[CELLS + 1], 1, MPI_DOUBLE, right, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Sendrecv(&rod[CELLS], 1, MPI_DOUBLE, right, 0, &rod[0], 1, MPI_DOUBLE, left, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    double before = rod[0];
    for (int i = 1; i <= CELLS; i++) {
        double own = rod[i];
        rod[i] += 0.25 * (before - 2 * own + rod[i + 1]);
        before = own;
    }
}

int main(int argc, char **argv) {
    int rank, size, is_told_to_end = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int rounds = argc > 1 ? atoi(argv[1]) : 0;
    if (rounds <= 0 && rank == 0) fprintf(stderr, "usage: heat ROUNDS [FILE]\n");

    double rod[CELLS + 2] = {rank == 0 ? 100 : 0};
    for (int round = 1; round <= rounds && !is_told_to_end; round++) {
        for (int i = 0; i < STEPS_PER_ROUND; i++)
            step(rod, rank > 0 ? rank - 1 : MPI_PROC_NULL, rank < size - 1 ? rank + 1 : MPI_PROC_NULL);
        double own = 0, heat;
        for (int i = 1; i <= CELLS; i++) own += rod[i];
        MPI_Reduce(&own, &heat, 1, MPI_DOUBLE, MPI_SUM, 0, MPI_COMM_WORLD);
        if (rank == 0) {
            printf("round %d: the rod holds %.17g\n", round, heat);
            fflush(stdout);
            usleep(250000); /* Slow enough to watch. */
            is_told_to_end = argc > 2 && access(argv[2], F_OK) == 0;
        }
        MPI_Bcast(&is_told_to_end, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
    return rounds > 0 ? 0 : 2;
}
