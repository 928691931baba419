// standing RECEIVES WAITING STEPS: each of two ranks keeps RECEIVES posted for rare requests, and has WAITING messages that it will take only at the end.
// Meanwhile they exchange one number in each step. All then wait for the file `go`.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int me, receives = atoi(argv[1]), waiting = atoi(argv[2]), x = 0, rare[receives + 1];
    MPI_Request requests[receives + 1];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    for (int i = 0; i < receives; i++) MPI_Irecv(rare + i, 1, MPI_INT, !me, 2 + i, MPI_COMM_WORLD, requests + i);
    for (int i = 0; i < waiting; i++) MPI_Send(&x, 1, MPI_INT, !me, 1, MPI_COMM_WORLD);
    for (int i = 0; i < atoi(argv[3]); i++) MPI_Sendrecv_replace(&x, 1, MPI_INT, !me, 0, !me, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (!me) puts("done"), fflush(stdout);
    while (access("go", F_OK)) usleep(50000);
    for (int i = 0; i < waiting; i++) MPI_Recv(&x, 1, MPI_INT, !me, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int i = 0; i < receives; i++) MPI_Send(&x, 1, MPI_INT, !me, 2 + i, MPI_COMM_WORLD);
    MPI_Waitall(receives, requests, MPI_STATUSES_IGNORE);
    MPI_Finalize();
}
