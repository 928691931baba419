/* Rank 1 makes a scratch file in its working directory, waits for the file `go`, and then passes 8 MiB through it. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, may_go = 0;
    char name[] = "scratchXXXXXX";
    FILE *file = 0;
    double value = 1, sum = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 1) file = fdopen(mkstemp(name), "w+"), unlink(name);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("waiting");
    for (; !may_go; MPI_Bcast(&may_go, 1, MPI_INT, 0, MPI_COMM_WORLD))
        if (rank == 0) usleep(300000), may_go = !access("go", F_OK);
    if (rank == 1) {
        for (int at = 0; at < 1 << 20; at++) fwrite(&value, sizeof value, 1, file);
        if (ferror(file)) perror("scratch");
        for (rewind(file); fread(&value, sizeof value, 1, file);) sum += value;
        printf("sum %.0f\n", sum);
    }
    return MPI_Finalize();
}
