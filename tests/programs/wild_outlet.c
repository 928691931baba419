/* Rank 1 streams to rank 0's wildcard until there is a file `go`. Rank 0 then makes every position in its lane far greater.
 * Its last message comes from rank 2, once there is a file `enough`, though rank 1 is forecast to send it. */
#include "testing.h"

static void scribble(void) {
    char line[512];
    FILE *maps = fopen("/proc/self/maps", "r");
    for (uint64_t *from, *to; fgets(line, sizeof line, maps);) {
        if (!strstr(line, "regrow-lane") || !strstr(line, " rw") || sscanf(line, "%p-%p", &from, &to) != 2) continue;
        for (; from < to; from++)
            if (*from > 1000 && *from < 1l << 40) *from += 1l << 40;
    }
    fclose(maps);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    MPI_Status status;
    int goes_on = 1;
    if (rank == 0) {
        while (goes_on) MPI_Recv(&goes_on, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &status);
        scribble();
        puts("waiting"), fflush(stdout);
        MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &status);
        MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    } else if (rank == 1) {
        for (int count = 1; goes_on; count++) {
            if (count % 1000 == 0) usleep(1000), goes_on = access("go", F_OK) != 0;
            MPI_Send(&goes_on, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
        }
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, &status);
    } else {
        while (access("enough", F_OK)) usleep(10000);
        MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    }
    return pass("wild outlet");
}
