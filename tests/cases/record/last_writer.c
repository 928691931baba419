// All ranks exit with 0 and without MPI_Finalize. Rank 0 first works for 3 s more, and writes the result.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int me;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    MPI_Barrier(MPI_COMM_WORLD);
    if (me) return 0;
    for (int i = 0; i < 300; i++) {
        if (i == 50) puts("writing"), fflush(stdout);
        usleep(10000);
    }
    fputs("42\n", fopen("result", "w"));
}
