// steady BYTES: all ranks exchange so much with each other every 5 ms, until the file `stop` exists. Rank 0 prints each step.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char out[8 << 20], in[8 << 20];
int main(int argc, char **argv) {
    int me, stop = 0, size = atoi(argv[1]);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    while (!stop) {
        MPI_Alltoall(out, size, MPI_BYTE, in, size, MPI_BYTE, MPI_COMM_WORLD);
        if (me == 0) printf("%.3f\n", MPI_Wtime()), stop = !access("stop", F_OK);
        MPI_Bcast(&stop, 1, MPI_INT, 0, MPI_COMM_WORLD);
        usleep(5000);
    }
    MPI_Finalize();
}
