/* Rank 0 keeps a lock on the first byte of a file until there is one called `stop`. Rank 1 writes the second byte meanwhile. */
#include "testing.h"
#include <fcntl.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    int file = open("parts", O_RDWR);
    struct flock first = {.l_type = F_WRLCK, .l_len = 1};
    if (rank == 0) REQUIRE(fcntl(file, F_SETLKW, &first) == 0, "the byte cannot be locked");
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) REQUIRE(pwrite(file, "x", 1, 1) == 1 && close(file) == 0, "the byte cannot be written");
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("written"), fflush(stdout);
    while (!is_told("stop")) usleep(100000);
    return pass("locked_part");
}
