/* From step 20 to step 80, some 3 s, rank 0 writes through a pipe to gzip. It never ends. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    FILE *packer = NULL;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0;; step++) {
        if (!rank && step == 20) packer = popen("gzip >dump.gz", "w");
        if (packer) fprintf(packer, "%d\n", step);
        if (packer && step == 80) pclose(packer), packer = NULL;
        if (!rank) printf("step %d\n", step), fflush(stdout);
        usleep(50000);
        MPI_Barrier(MPI_COMM_WORLD);
    }
}
