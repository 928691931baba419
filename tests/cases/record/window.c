// window COUNT STEPS OVERLAPS: two ranks exchange COUNT short messages with one tag in each step, in order, into receives that are posted.
// The step's reduction comes before MPI_Waitall if it OVERLAPS, and otherwise after. All then wait for the file `go`.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int me, count = atoi(argv[1]), overlaps = atoi(argv[3]);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    double *in = malloc(count * sizeof *in), x = 1;
    MPI_Request *requests = malloc(count * sizeof *requests);
    for (int step = 0; step < atoi(argv[2]); step++) {
        for (int i = 0; i < count; i++) MPI_Irecv(in + i, 1, MPI_DOUBLE, !me, 0, MPI_COMM_WORLD, &requests[i]);
        for (int i = 0; i < count; i++) MPI_Send(&x, 1, MPI_DOUBLE, !me, 0, MPI_COMM_WORLD);
        if (overlaps) MPI_Allreduce(MPI_IN_PLACE, &x, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
        MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
        if (!overlaps) MPI_Allreduce(MPI_IN_PLACE, &x, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    }
    if (!me) puts("done"), fflush(stdout);
    while (access("go", F_OK)) usleep(50000);
    MPI_Finalize();
}
