/* Counts for ever on stdout, and runs a command at each step. It changes no file. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    for (long step = 0;; step++) {
        REQUIRE(system("true") == 0, "the command failed");
        printf("%ld\n", step), fflush(stdout);
        usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    }
}
