/* Rank 0 replaces a restart file of 16 MiB twice a second, until there is a file called `end`. Each rank has argv[1] MiB of state. */
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, done = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    size_t words = (size_t)atoi(argv[1]) << 17;
    uint64_t *state = malloc(words * 8), x = 1;
    for (size_t i = 0; i < words; i++) x ^= x << 13, x ^= x >> 7, x ^= x << 17, state[i] = x;
    for (int step = 0; !done; step++) {
        state[0] = step;
        if (rank == 0) {
            FILE *file = fopen("restart.new", "w");
            if (!file || fwrite(state, 16 << 20, 1, file) != 1 || fclose(file) || rename("restart.new", "restart")) MPI_Abort(MPI_COMM_WORLD, 9);
            done = access("end", F_OK) == 0;
        }
        usleep(500000);
        MPI_Bcast(&done, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    MPI_Finalize();
}
