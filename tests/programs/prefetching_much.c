/* Rank 1 posts the receive for its next task of 10 MiB, talks to rank 2, works on the present task, and then asks for the next.
 * Rank 0 sends only when asked. After a few tasks, all wait for a file called `stop`. */
#include "testing.h"

enum { CELLS = 10 << 17, TASKS = 4, TALKS = 50 };

static long task[CELLS];

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    MPI_Request request;
    for (int number = 1, word = 0; number <= TASKS; number++) {
        if (rank == 0) {
            MPI_Recv(&word, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            for (int cell = 0; cell < CELLS; cell++) task[cell] = number;
            MPI_Rsend(task, CELLS, MPI_LONG, 1, 0, MPI_COMM_WORLD);
            continue;
        }
        if (rank == 1) MPI_Irecv(task, CELLS, MPI_LONG, 0, 0, MPI_COMM_WORLD, &request);
        for (int talk = 0; talk < TALKS; talk++)
            MPI_Sendrecv_replace(&word, 1, MPI_INT, 3 - rank, 0, 3 - rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (rank == 2) continue;
        for (int cell = 0; cell < CELLS; cell++) REQUIRE(task[cell] == number - 1, "a task has come before it was asked for");
        MPI_Send(&word, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
    }
    if (rank == 1) puts("ready");
    while (!is_told("stop")) usleep(10000);
    return pass("prefetching_much");
}
