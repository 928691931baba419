/* Each rank has a child from when there is a file called `busy` until there is one called `go`, and communicates meanwhile. */
#include "testing.h"

static void await(const char *name) {
    for (int is_there = 0; !is_there; usleep(20000)) {
        is_there = !access(name, F_OK);
        MPI_Bcast(&is_there, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    await("busy");
    FILE *child = popen("cat", "w");
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("all have children"), fflush(stdout);
    await("go");
    pclose(child);
    await("stop");
    MPI_Finalize();
}
