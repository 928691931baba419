/* Rank 0 keeps one send open to each other rank, and renews whichever `MPI_Waitany` returns. Says whether each has had a turn. */
#include "testing.h"

/* Long enough for MPICH not to complete a send at once. Its first word says whether more follow. */
enum { WORDS = 25000 };
static int block[WORDS] = {1};

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    int workers = size - 1, turns[size], worker, starved = 0;
    MPI_Request requests[size];
    while (rank > 0 && block[0]) MPI_Recv(block, WORDS, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank > 0) return MPI_Finalize();
    for (worker = 0; worker < workers; worker++)
        turns[worker] = 0, MPI_Isend(block, WORDS, MPI_INT, worker + 1, 0, MPI_COMM_WORLD, requests + worker);
    for (int round = 0; round < 200; round++) {
        MPI_Waitany(workers, requests, &worker, MPI_STATUS_IGNORE);
        turns[worker]++, MPI_Isend(block, WORDS, MPI_INT, worker + 1, 0, MPI_COMM_WORLD, requests + worker);
    }
    for (worker = 0; worker < workers; worker++) {
        MPI_Wait(requests + worker, MPI_STATUS_IGNORE);
        MPI_Send(&(int){0}, 1, MPI_INT, worker + 1, 0, MPI_COMM_WORLD);
        starved += !turns[worker];
    }
    puts(starved ? "a send has starved" : "fair");
    return MPI_Finalize();
}
