/* Rank 0 makes one receipt when FOLDER/go appears, and then tries every way to let the world know.
 * Each way has a witness of its own, who records the moment that it gets through.
 *
 * usage: held FOLDER delivery|wtime|poll|other-source|other-order|late-reading      (6 ranks: 0 to 2 on one machine, 3 to 5 on another)
 *
 * Nobody calls MPI while waiting for `go`, so nobody else has an unsaved receipt. The receive is posted only
 * afterwards, and is like none before it, so no receipt that was written ahead can fit it.
 *
 * The last three causes break a habit. Rank 0 has done the same thing thousands of times, and does it a few times more
 * after `go`, which shows that it is being forecast. Then one outcome is as it never was before. */
#include "record.h"
#include <mpi.h>

enum { ACTOR, NEAR, NEAR_SENDER, FAR, FAR_SENDER, MEMBER };
#define WORLD MPI_COMM_WORLD

/* Exists only in memory that follows the receipt. The audit looks for it in the stores. */
volatile uint64_t marker[4];
/* The same, with a word for each byte. That reads as the marker in a block whose bytes were shuffled for compression. */
volatile uint64_t spread[sizeof marker];

enum { TRAINING = 3000, RUNNING_ON = 3, FIRST = 70, SECOND, BEAT };

static MPI_Request habit[2];

/* Drains `count` of two wildcard receives. The order is the habit's unless the first has no message. */
static void drain(int count) {
    static int words[2];
    int which;
    for (int i = 0; i < 2; i++) MPI_Irecv(&words[i], 1, MPI_INT, MPI_ANY_SOURCE, FIRST + i, WORLD, &habit[i]);
    while (count--) MPI_Waitany(2, habit, &which, MPI_STATUS_IGNORE);
}

static void tell(int to, int tag) { MPI_Send(&rank, 1, MPI_INT, to, tag, WORLD); }

static void keep_habit(int times, int reads_clock) {
    for (int i = 0, word; i < times; i++) {
        if (rank == NEAR_SENDER) tell(ACTOR, FIRST), tell(ACTOR, SECOND);
        if (rank == FAR) MPI_Recv(&word, 1, MPI_INT, ACTOR, BEAT, WORLD, MPI_STATUS_IGNORE);
        if (rank != ACTOR) continue;
        if (reads_clock) nap(200), MPI_Wtime();
        drain(2);
        tell(FAR, BEAT);
    }
}

static void break_habit(int other_source) {
    keep_habit(RUNNING_ON, 0);
    if (rank == FAR) record("foreseen");
    if (rank == FAR_SENDER && other_source) {
        while (!signalled("break")) nap(5000);
        tell(ACTOR, FIRST);
    }
    if (rank == NEAR_SENDER) tell(ACTOR, SECOND);
    if (rank != ACTOR) return;
    while (!signalled("break")) nap(5000);
    drain(other_source ? 2 : 1);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    folder = argv[1];
    int delivery = !strcmp(argv[2], "delivery"), word = 0, flag;
    MPI_Comm pair;
    MPI_Comm_split(WORLD, rank == ACTOR || rank == MEMBER, rank, &pair);
    int other_source = !strcmp(argv[2], "other-source"), other_order = !strcmp(argv[2], "other-order");
    int late_reading = !strcmp(argv[2], "late-reading");
    MPI_Barrier(WORLD);
    if (other_source || other_order || late_reading) keep_habit(TRAINING, late_reading);
    record("ready");
    while (!signalled("go")) nap(5000);
    if (other_source || other_order) break_habit(other_source);

    if (rank == ACTOR) {
        if (delivery) for (int i = 0; i < 2; i++) MPI_Recv(&word, 1, MPI_INT, MPI_ANY_SOURCE, 77, WORLD, MPI_STATUS_IGNORE);
        else if (late_reading || !strcmp(argv[2], "wtime")) MPI_Wtime();
        else if (!strcmp(argv[2], "poll")) MPI_Iprobe(MPI_ANY_SOURCE, 78, WORLD, &flag, MPI_STATUS_IGNORE);
        for (int i = 0; i < 4; i++) marker[i] = mix(real_pid(), i);
        for (size_t i = 0; i < sizeof marker; i++) spread[i] = 0x0101010101010101u * ((volatile uint8_t *)marker)[i];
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
    if (other_order && rank == NEAR_SENDER) {
        while (!signalled("finish")) nap(5000);
        tell(ACTOR, FIRST);
    }
    if (other_order && rank == ACTOR) MPI_Wait(&habit[0], MPI_STATUS_IGNORE);
    MPI_Barrier(WORLD);
    MPI_Finalize();
    return 0;
}
