/* Ranks 1 and 2 exchange a word. Rank 2 then waits, unrecorded, for a file called `gate`, and tells rank 0.
 * Once there is one called `ask`, rank 0 asks rank 1, which needs nothing more from rank 2 to answer. */
#include "gate.h"

static void exchange(int other) {
    MPI_Sendrecv_replace(&(int){0}, 1, MPI_INT, other, 0, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    if (rank > 0) exchange(3 - rank);
    while (rank == 2 && !is_open()) usleep(5000);
    if (rank != 1) exchange(2 - rank);
    if (rank == 0) {
        for (puts("ready"); access("ask", F_OK);) usleep(5000);
        exchange(1), exchange(1), puts("answered");
    }
    if (rank == 1) exchange(0), exchange(0);
    return pass("slow_partner");
}
