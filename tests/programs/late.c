/* late CAUSE: rank 1 does something before each of its sends that makes it late, and the others wait for it.
 * It goes on until the file "enough" exists. With "harmless", nobody waits for rank 1, which does nothing but work. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
#define IS(name) (strcmp(cause, name) == 0)
enum { LATE = 1, STEPS_PER_LOOK = 256 };

static const char *cause;
/* As "hold_out", but now and then the message that is held out for comes far too late. */
static int gives_up;
/* It grows, since a rank holds out for longer where receipts are slow to save. */
static int delay_us = 30000;

static void work(long rounds) {
    static volatile unsigned long state = 1;
    while (rounds-- > 0) state = state * 6364136223846793005u + 1;
}

/* Takes one message from each of ranks 0 and 2, and answers them. */
static void answer(int file) {
    int words[2], which, found;
    MPI_Request requests[2];
    MPI_Status status;
    if (IS("choice") || IS("hold_out")) {
        for (int i = 0; i < 2; i++) MPI_Irecv(&words[i], 1, MPI_INT, 2 * i, 0, WORLD, &requests[i]);
    }
    for (int i = 0; i < 2; i++) {
        int peer = 2 * i;
        if (IS("choice") || IS("hold_out")) {
            MPI_Waitany(2, requests, &which, &status);
            peer = status.MPI_SOURCE;
        } else {
            if (IS("poll")) do MPI_Iprobe(MPI_ANY_SOURCE, 0, WORLD, &found, &status); while (!found);
            if (IS("poll")) peer = status.MPI_SOURCE;
            MPI_Recv(words, 1, MPI_INT, IS("delivery") ? MPI_ANY_SOURCE : peer, 0, WORLD, &status);
            peer = status.MPI_SOURCE;
        }
        if (IS("clock")) {
            struct timespec now;
            usleep(2000);
            clock_gettime(CLOCK_REALTIME, &now);
        }
        if (IS("file") && pread(file, words, 1, 0) != 1) abort();
        if (IS("write") && pwrite(file, "x", 1, 0) != 1) abort();
        if (!IS("hold_out")) (IS("synchronous") ? MPI_Ssend : MPI_Send)(&i, 1, MPI_INT, peer, 0, WORLD);
    }
    for (int i = 0; i < 2 && IS("hold_out"); i++) MPI_Send(&i, 1, MPI_INT, 2 * i, 0, WORLD);
}

static void step(int rank, int file) {
    int word = 0;
    if (IS("harmless") && rank == LATE) {
        if (pread(file, &word, 1, 0) != 1) abort();
        MPI_Send(&word, 1, MPI_INT, 0, 0, WORLD);
        work(300000);
    } else if (IS("harmless")) {
        if (rank == 0) MPI_Recv(&word, 1, MPI_INT, LATE, 0, WORLD, MPI_STATUS_IGNORE);
    } else if (rank == LATE) {
        answer(file);
    } else {
        if (IS("delivery")) work(rand() % 100000);
        if (IS("hold_out") && rank == 0) work(100000);
        if (gives_up && rank == 0 && rand() % 100 == 0) usleep(delay_us += delay_us < 10000000 ? delay_us / 2 : 0);
        MPI_Send(&word, 1, MPI_INT, LATE, 0, WORLD);
        MPI_Recv(&word, 1, MPI_INT, LATE, 0, WORLD, MPI_STATUS_IGNORE);
    }
}

int main(int argc, char **argv) {
    int rank, file = -1, is_over = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    gives_up = strcmp(argv[1], "give_up") == 0;
    cause = gives_up ? "hold_out" : argv[1];
    srand(rank + 1);
    if (rank == LATE && ((file = open("data", O_RDWR | O_CREAT, 0600)) < 0 || write(file, "x", 1) != 1)) abort();
    while (!is_over) {
        for (int i = 0; i < STEPS_PER_LOOK; i++) step(rank, file);
        is_over = rank == LATE && access("enough", F_OK) == 0;
        MPI_Bcast(&is_over, 1, MPI_INT, LATE, WORLD);
        if (!IS("harmless")) MPI_Barrier(WORLD);
    }
    if (rank == 0) puts("PASS");
    MPI_Finalize();
}
