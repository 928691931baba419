/* Each rank talks only to one other, until there is a file `stop`. With `greet`, rank 0 first sends every rank one message. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "plain|greet");
    int is_over = 0, other_is_over = 0;
    if (!strcmp(argv[1], "greet")) MPI_Bcast(&is_over, 1, MPI_INT, 0, MPI_COMM_WORLD);
    for (; !is_over && !other_is_over; usleep(2000)) {
        is_over = !access("stop", F_OK);
        MPI_Sendrecv(&is_over, 1, MPI_INT, rank ^ 1, 0, &other_is_over, 1, MPI_INT, rank ^ 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    return pass("pairs");
}
