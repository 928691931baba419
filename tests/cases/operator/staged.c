/* Steps until there is a file called `end`. Then rank 0 writes its result to the file that $TMP names, and renames that. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, done = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 0) puts("started"), fflush(stdout);
    while (!done) {
        usleep(50000);
        if (rank == 0) done = access("end", F_OK) == 0;
        MPI_Bcast(&done, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 0) {
        FILE *draft = fopen(getenv("TMP"), "w");
        if (!draft) perror(getenv("TMP")), MPI_Abort(MPI_COMM_WORLD, 9);
        fputs("42\n", draft), fclose(draft), rename(getenv("TMP"), "result");
    }
    return MPI_Finalize();
}
