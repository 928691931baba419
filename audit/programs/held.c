/* Rank 0 makes one receipt when FOLDER/go appears, and then tries every way to let the world know.
 * Each way has a witness of its own, who records the moment that it gets through.
 *
 * usage: held FOLDER delivery|wtime|poll      (6 ranks: 0 to 2 on one machine, 3 to 5 on another)
 *
 * Nobody calls MPI while waiting for `go`, so nobody else has an unsaved receipt. The receive is posted only
 * afterwards, and is like none before it, so no receipt that was written ahead can fit it. */
#include "record.h"
#include <mpi.h>

enum { ACTOR, NEAR, NEAR_SENDER, FAR, FAR_SENDER, MEMBER };
#define WORLD MPI_COMM_WORLD

/* Exists only in memory that follows the receipt. The audit looks for it in the stores. */
volatile uint64_t marker[4];

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    folder = argv[1];
    int delivery = !strcmp(argv[2], "delivery"), word = 0, flag;
    MPI_Comm pair;
    MPI_Comm_split(WORLD, rank == ACTOR || rank == MEMBER, rank, &pair);
    MPI_Barrier(WORLD);
    record("ready");
    while (!signalled("go")) nap(5000);

    if (rank == ACTOR) {
        if (delivery) for (int i = 0; i < 2; i++) MPI_Recv(&word, 1, MPI_INT, MPI_ANY_SOURCE, 77, WORLD, MPI_STATUS_IGNORE);
        else if (!strcmp(argv[2], "wtime")) MPI_Wtime();
        else MPI_Iprobe(MPI_ANY_SOURCE, 78, WORLD, &flag, MPI_STATUS_IGNORE);
        for (int i = 0; i < 4; i++) marker[i] = mix(real_pid(), i);
        record("receipt");
        MPI_Request requests[3];
        MPI_Isend(&word, 1, MPI_INT, NEAR, 0, WORLD, &requests[0]);
        MPI_Isend(&word, 1, MPI_INT, FAR, 0, WORLD, &requests[1]);
        MPI_Ibcast(&word, 1, MPI_INT, 0, pair, &requests[2]);
        printf("after the receipt\n");
        fflush(stdout);
        fprintf(stderr, "after the receipt\n");
        record("tried");
        /* Checkpoints are taken inside MPI calls. */
        while (!signalled("finish")) MPI_Iprobe(MPI_ANY_SOURCE, 78, WORLD, &flag, MPI_STATUS_IGNORE), nap(20000);
        MPI_Status statuses[3];
        MPI_Waitall(3, requests, statuses);
    } else if (rank == NEAR || rank == FAR) {
        MPI_Recv(&word, 1, MPI_INT, ACTOR, 0, WORLD, MPI_STATUS_IGNORE);
        record("witnessed");
    } else if (rank == MEMBER) {
        MPI_Request request;
        MPI_Ibcast(&word, 1, MPI_INT, 0, pair, &request);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        record("witnessed");
    } else if (delivery) {
        MPI_Ssend(&word, 1, MPI_INT, ACTOR, 77, WORLD);
        record("witnessed");
    }
    MPI_Barrier(WORLD);
    MPI_Finalize();
    return 0;
}
