/* Rank 1 posts the receive for its next task, works on the present one, and then asks for the next. Rank 0 sends only when asked. */
#include "testing.h"

enum { CELLS = 20000 };

static long task[CELLS];

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    MPI_Request request;
    for (int number = 1, goes_on = 1; goes_on; number++)
        if (rank == 0) {
            MPI_Recv(&goes_on, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            for (int cell = 0; cell < CELLS; cell++) task[cell] = number;
            MPI_Rsend(task, CELLS, MPI_LONG, 1, 0, MPI_COMM_WORLD);
        } else {
            MPI_Irecv(task, CELLS, MPI_LONG, 0, 0, MPI_COMM_WORLD, &request);
            usleep(5000);
            goes_on = access("stop", F_OK) != 0;
            for (int cell = 0; cell < CELLS; cell++) REQUIRE(task[cell] == number - 1, "a task has come before it was asked for");
            if (number == 100) puts("ready");
            MPI_Send(&goes_on, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
            MPI_Wait(&request, MPI_STATUS_IGNORE);
        }
    return pass("prefetching");
}
