/* 100 steps of 30 ms. Each rank then writes its sum to the file that it is given. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, total = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    setlinebuf(stdout);
    for (int step = 0, sum; step < 100; step++) {
        MPI_Allreduce(&step, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        total += sum;
        if (rank == 0) printf("step %d \n", step);
        usleep(30000);
    }
    FILE *out = fopen(argv[1], "w");
    fprintf(out, "total %d\n", total);
    fclose(out);
    MPI_Finalize();
}
