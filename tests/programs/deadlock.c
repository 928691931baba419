/* Rank 2 waits for a message from rank 1, and the others in a barrier.
 *
 *   never  rank 1 goes to the barrier instead
 *   late   it sends once there is a file called `go` */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "never|late");
    if (rank == 1 && !strcmp(argv[1], "late")) {
        while (access("go", F_OK)) usleep(100000);
        MPI_Send(NULL, 0, MPI_INT, 2, 7, MPI_COMM_WORLD);
    }
    if (rank == 2) MPI_Recv(NULL, 0, MPI_INT, 1, 7, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return pass("deadlock");
}
