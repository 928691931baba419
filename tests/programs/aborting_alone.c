/* After a ring of messages, rank 1 aborts once there is a file `blow`. It needs no other rank for that. */
#include "testing.h"

int main(int argc, char **argv) {
    static double halo[999];
    start(&argc, &argv, 0, "");
    for (int round = 0; round < 3000; round++)
        MPI_Sendrecv_replace(halo, 999, MPI_DOUBLE, along(1), 0, along(-1), 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) puts("ready"), fflush(stdout);
    while (rank != 1 || access("blow", F_OK)) usleep(10000);
    return MPI_Abort(MPI_COMM_WORLD, 7);
}
