/* Passes messages round a ring at leisure, until there is a file named `enough`. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    uint64_t digest = rank;
    for (int has_enough = 0; !has_enough;) {
        digest = pass_round(digest);
        if (rank == size - 1) usleep(5000), has_enough = !access("enough", F_OK);
        MPI_Bcast(&has_enough, 1, MPI_INT, size - 1, MPI_COMM_WORLD);
    }
    return pass("idler");
}
