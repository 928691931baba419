/* A probe finds nothing, and steps with no sleep follow until there is a file called `stop`. Then a short sleep must last. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    int found;
    MPI_Iprobe(MPI_ANY_SOURCE, 99, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
    for (int step = 0; !is_told("stop"); step++) {
        pass_round(bits_of(MPI_Wtime()));
        if (rank == 0 && step == 20) puts("under way"), fflush(stdout);
    }
    double began = MPI_Wtime();
    usleep(100000);
    REQUIRE(MPI_Wtime() - began > 0.099, "the sleep was left out");
    return pass("late sleep");
}
