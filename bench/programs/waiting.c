/* Rank 0 sleeps, and all the others wait for it in MPI. It prints a line as the wait begins, and another as it ends. */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

enum { SECONDS = 4 };

int main(int argc, char **argv) {
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("waiting begins"), fflush(stdout), sleep(SECONDS);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("RESULT waiting");
    MPI_Finalize();
}
