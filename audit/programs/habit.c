/* Ranks 0 to 2 each receive batches from the rank three above, and answer each batch. Nothing ever varies.
 * After FOLDER/go appears, the senders record how many more receives have been answered.
 *
 * usage: habit FOLDER      (6 ranks) */
#include "record.h"
#include <mpi.h>

enum { BATCH = 64, AFTERWARDS = 80000 };
#define WORLD MPI_COMM_WORLD

static void exchange(void) {
    int word = 0;
    for (int i = 0; i < BATCH; i++) {
        if (rank < 3) MPI_Recv(&word, 1, MPI_INT, rank ? MPI_ANY_SOURCE : 3, 0, WORLD, MPI_STATUS_IGNORE);
        else MPI_Send(&word, 1, MPI_INT, rank - 3, 0, WORLD);
    }
    if (rank < 3) MPI_Send(&word, 1, MPI_INT, rank + 3, 0, WORLD);
    else MPI_Recv(&word, 1, MPI_INT, rank - 3, 0, WORLD, MPI_STATUS_IGNORE);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    folder = argv[1];
    /* The pairs stop at different points between one forecast and the next. */
    for (int received = 0; received < 70000 + rank % 3 * 5500; received += BATCH) exchange();
    record("ready");
    while (!signalled("go")) nap(5000);
    for (int received = BATCH; received <= AFTERWARDS; received += BATCH) {
        exchange();
        if (rank >= 3) record("answered %d", received);
    }
    MPI_Finalize();
    return 0;
}
