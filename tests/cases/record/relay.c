// relay TIMED: once the file `go` exists, rank 0 sends rank 1 two fields and then a note. Rank 1 has posted a receive for the second, and a wildcard for
// the note. It works, reads the clock if TIMED, and waits. It has 300 MiB of state.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static char field[600 << 10];
unsigned long state[300 << 17];
int main(int argc, char **argv) {
    int me, note = 7;
    MPI_Request requests[2];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    for (long i = 1; me == 1 && i < 300 << 17; i++) state[i] = state[i - 1] * 6364136223846793005 + 1;
    MPI_Barrier(MPI_COMM_WORLD);
    while (access("go", F_OK)) usleep(10000);
    if (me == 0) MPI_Send(field, 480 << 10, MPI_CHAR, 1, 0, MPI_COMM_WORLD);
    if (me == 1) MPI_Recv(field, 480 << 10, MPI_CHAR, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (me == 0) usleep(2000000), MPI_Send(field, sizeof field, MPI_CHAR, 1, 0, MPI_COMM_WORLD), MPI_Send(&note, 1, MPI_INT, 1, 1, MPI_COMM_WORLD);
    if (me == 2) usleep(1500000), MPI_Send(&note, 1, MPI_INT, 1, 2, MPI_COMM_WORLD);
    if (me == 1) {
        MPI_Recv(&note, 1, MPI_INT, 2, 2, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        MPI_Irecv(field, sizeof field, MPI_CHAR, 0, 0, MPI_COMM_WORLD, requests);
        MPI_Irecv(&note, 1, MPI_INT, MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, requests + 1);
        usleep(1200000);
        if (atoi(argv[1])) MPI_Wtime();
        MPI_Waitall(2, requests, MPI_STATUSES_IGNORE);
        puts("relayed");
    }
    if (me < 2) sleep(5);
    MPI_Finalize();
}
