/* Rank 0 sends rank 1 long messages until there is a file `stop`. Once there is a file `compute` it sends many at once,
 * and rank 1 takes none until there is a file `return`. Every byte is checked. */
#include "testing.h"

enum { LENGTH = 1100000, MANY = 48 };

static void transfer(int count) {
    static unsigned char message[LENGTH];
    static long number;
    for (long end = number + count; number < end; number++) {
        if (rank == 0) {
            fill(message, LENGTH, number);
            MPI_Send(message, LENGTH, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
        } else {
            MPI_Recv(message, LENGTH, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            REQUIRE(is_filled(message, LENGTH, number), "message %ld is wrong", number);
        }
    }
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    while (!is_told("compute")) transfer(1);
    while (rank == 1 && access("return", F_OK)) usleep(10000);
    transfer(MANY);
    while (!is_told("stop")) transfer(1);
    return pass("recalled loans");
}
