/* All ranks but the last flood rank 0, which first waits for the last. That one sends once the file `go` is there. */
#include "testing.h"

enum { BYTES = 64 << 10, MESSAGES = 256 };

static unsigned char bytes[BYTES];

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    if (rank == 0) puts("ready"), fflush(stdout);
    while (rank > 0 && access(rank == size - 1 ? "go" : "flood", F_OK)) usleep(10000);
    if (rank == size - 1) MPI_Send(bytes, 1, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
    if (rank == 0) MPI_Recv(bytes, 1, MPI_BYTE, size - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int from = 1; from < size - 1; from++)
        for (int number = 0; number < MESSAGES; number++) {
            if (rank == from) MPI_Send(bytes, BYTES, MPI_BYTE, 0, 0, MPI_COMM_WORLD);
            if (rank == 0) MPI_Recv(bytes, BYTES, MPI_BYTE, from, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        }
    return pass("besieged");
}
