/* Each rank appends 20 lines to `log` itself, and 20 by a command. Neighbours do so in opposite orders. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int log = open("log", O_WRONLY | O_APPEND | O_CLOEXEC);
    for (int half = 0; half < 2; half++) {
        MPI_Barrier(MPI_COMM_WORLD);
        if ((rank + half) % 2)
            for (int line = 1; line <= 20; line++) dprintf(log, "rank %d %d\n", rank, line);
        else if (system("for line in $(seq 20); do echo command $PMI_RANK $line; done >>log"))
            return 3;
    }
    MPI_Finalize();
}
