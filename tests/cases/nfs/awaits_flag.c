/* In each step rank 0 makes an empty file as a flag, and the others wait until they can open it. */
#include <errno.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank;
    char name[64];
    FILE *file;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int step = 0; step < 40; step++) {
        sprintf(name, "flags/%d", step);
        while (!(file = fopen(name, rank ? "r" : "w")) && errno == ENOENT) usleep(2000);
        if (file) fclose(file);
        else printf("rank %d cannot open %s: %s\n", rank, name, strerror(errno));
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) usleep(50000);
    }
    if (rank == 0) puts("all steps done");
    return MPI_Finalize();
}
