// fields COUNT MIB CANCELS [any]: rank 1 posts a receive for each of COUNT fields before rank 0 sends them. Both overlap that with a reduction.
// With CANCELS, rank 1 also listens for a request to steer in each step, and cancels that receive. With `any`, the fields' receives are wildcards.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int me, count = atoi(argv[1]), steer;
    long len = atol(argv[2]) << 17;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    double *data = malloc(count * len * sizeof *data), residual = 0;
    MPI_Request requests[count], steering;
    if (!data) MPI_Abort(MPI_COMM_WORLD, 43);
    for (int step = 0; step < 3; step++) {
        if (me && atoi(argv[3])) MPI_Irecv(&steer, 1, MPI_INT, 0, 9999, MPI_COMM_WORLD, &steering);
        for (int i = 0; me && i < count; i++) MPI_Irecv(data + i * len, len, MPI_DOUBLE, argc > 4 ? MPI_ANY_SOURCE : 0, i, MPI_COMM_WORLD, &requests[i]);
        MPI_Barrier(MPI_COMM_WORLD);
        for (long i = 0; !me && i < count * len; i++) data[i] = step + i / 4096;
        for (int i = 0; !me && i < count; i++) MPI_Isend(data + i * len, len, MPI_DOUBLE, 1, i, MPI_COMM_WORLD, &requests[i]);
        MPI_Allreduce(MPI_IN_PLACE, &residual, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
        MPI_Waitall(count, requests, MPI_STATUSES_IGNORE);
        if (me && atoi(argv[3])) MPI_Cancel(&steering), MPI_Wait(&steering, MPI_STATUS_IGNORE);
        for (long i = 0; me && i < count * len; i++)
            if (data[i] != step + i / 4096) MPI_Abort(MPI_COMM_WORLD, 42);
        if (me) printf("step %d\n", step), fflush(stdout);
        sleep(1);
    }
    MPI_Finalize();
}
