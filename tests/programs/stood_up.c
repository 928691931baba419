/* Rank 0's wildcard has matched rank 1 for so long that it is forecast to again. But the last message
 * comes from rank 2, once there is a file named `enough`. */
#include "testing.h"

enum { HABIT = 1000 };

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    MPI_Status status;
    if (rank == 0) {
        for (int count = 0; count <= HABIT; count++) {
            if (count == HABIT) puts("waiting"), fflush(stdout);
            MPI_Recv(NULL, 0, MPI_BYTE, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &status);
            REQUIRE(status.MPI_SOURCE == (count < HABIT ? 1 : 2), "it heard from rank %d", status.MPI_SOURCE);
        }
    } else if (rank == 1) {
        for (int count = 0; count < HABIT; count++) MPI_Send(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
        /* The barrier's message would show rank 0 that the forecast was wrong. */
        MPI_Recv(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, &status);
    } else if (rank == 2) {
        while (access("enough", F_OK)) usleep(10000);
        MPI_Send(NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    }
    if (rank == 0) MPI_Send(NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
    return pass("stood up");
}
