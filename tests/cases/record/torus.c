// A slow halo exchange on a torus, until the file `stop` exists. Rank 0 prints each step.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int me, ranks, stop = 0, got;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &me), MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    for (int step = 0; !stop; step++) {
        int ways[] = {1, ranks - 1, 16, ranks - 16};
        for (int i = 0; i < 4; i++)
            MPI_Sendrecv(&step, 1, MPI_INT, (me + ways[i]) % ranks, 0, &got, 1, MPI_INT, (me + ranks - ways[i]) % ranks, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (me == 0) printf("step %d\n", step), stop = !access("stop", F_OK);
        MPI_Allreduce(MPI_IN_PLACE, &stop, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        sleep(1);
    }
    MPI_Finalize();
}
