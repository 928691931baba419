// Ranks 0 and 1 play ping-pong with polls, and rank 1 prints its longest step. Once the file `tell` exists, rank 0 sends rank 18 a word, its first.
// Neither needs anything from rank 18.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int me, state = 0, told = 0, done;
    double longest = 0;
    MPI_Request request;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    if (me == 18) MPI_Recv(&state, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (int step = 0; me < 2 && state < 2; step++) {
        double began = MPI_Wtime();
        if (me == 0) state = !access("tell", F_OK) + !access("end", F_OK), usleep(2000);
        if (me == 0 && state && !told++) MPI_Send(&state, 1, MPI_INT, 18, 0, MPI_COMM_WORLD);
        if (me == 0) MPI_Send(&state, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
        MPI_Irecv(&state, 1, MPI_INT, !me, 0, MPI_COMM_WORLD, &request);
        while (MPI_Test(&request, &done, MPI_STATUS_IGNORE), !done) usleep(200);
        if (me == 1) MPI_Send(&state, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
        if (state && MPI_Wtime() - began > longest) longest = MPI_Wtime() - began;
        if (me == 1 && step == 100) puts("playing"), fflush(stdout);
    }
    if (me == 1) printf("longest %f\n", longest);
    MPI_Finalize();
}
