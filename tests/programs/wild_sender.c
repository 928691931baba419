/* As `wild_outlet.c`, but it is the sender, rank 1, that raises the record of how far it has sent. */
#include "testing.h"

/* A lane begins with the two positions of its first outlet. Only the sender can write there. */
static int scribble(void) {
    char line[512];
    int has_hit = 0;
    FILE *maps = fopen("/proc/self/maps", "r");
    for (uint64_t *from; fgets(line, sizeof line, maps);)
        if (strstr(line, "regrow-lane") && strstr(line, " rw-s 00000000 ") && sscanf(line, "%p", &from) == 1)
            from[0] += 1l << 40, from[1] += 1l << 40, has_hit = 1;
    return fclose(maps), has_hit;
}

static void await(const char *name) {
    while (access(name, F_OK)) usleep(10000);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    MPI_Status status;
    int goes_on = 1;
    if (rank == 0) {
        while (goes_on) MPI_Recv(&goes_on, 1, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &status);
        puts("waiting"), fflush(stdout);
        MPI_Recv(NULL, 0, MPI_INT, MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &status);
        MPI_Send(NULL, 0, MPI_INT, 1, 0, MPI_COMM_WORLD);
    } else if (rank == 1) {
        for (int count = 1; goes_on; count++) {
            if (count % 1000 == 0) usleep(1000), goes_on = access("go", F_OK) != 0;
            MPI_Send(&goes_on, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
        }
        await("scribble");
        REQUIRE(scribble(), "it has no lane");
        puts("scribbled"), fflush(stdout);
        MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, &status);
    } else {
        await("enough");
        MPI_Send(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD);
    }
    return pass("wild sender");
}
