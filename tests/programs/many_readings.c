/* Rank 0 reads three clocks before each of many sends, and never waits for anybody. */
#include "testing.h"
#include <sys/resource.h>
#include <time.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "SENDS");
    for (int left = atoi(argv[1]); left > 0; left--) {
        double readings[3];
        struct rusage usage;
        if (rank == 0) {
            getrusage(RUSAGE_SELF, &usage);
            readings[0] = MPI_Wtime(), readings[1] = clock(), readings[2] = usage.ru_utime.tv_usec;
            MPI_Send(readings, 3, MPI_DOUBLE, 1, 0, MPI_COMM_WORLD);
        } else {
            MPI_Recv(readings, 3, MPI_DOUBLE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        }
    }
    return pass("many readings");
}
