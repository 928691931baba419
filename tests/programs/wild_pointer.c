/* Rank 0 streams to both others, which gives them one lane. Rank 2 overwrites a message in that lane which rank 1 has
 * yet to take. It goes on until it has found one. */
#include "testing.h"

static const long MARK = 0x5eed5eed5eed5eed;

static void send(long value, int to) { MPI_Send(&value, 1, MPI_LONG, to, 0, MPI_COMM_WORLD); }

static void expect(long expected) {
    long value;
    MPI_Recv(&value, 1, MPI_LONG, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    REQUIRE(value == expected, "a message has %#lx for %#lx", value, expected);
}

/* Overwrites every mark in its lanes. Says whether there was any. */
static int scribble(void) {
    char line[512];
    int has_hit = 0;
    FILE *maps = fopen("/proc/self/maps", "r");
    for (long *from, *to; fgets(line, sizeof line, maps);) {
        if (!strstr(line, "regrow-lane") || sscanf(line, "%p-%p", &from, &to) != 2) continue;
        for (; from < to; from++)
            if (*from == MARK) *from = 0, has_hit = 1;
    }
    return fclose(maps), has_hit;
}

static void stream(long first) {
    for (long value = first; value < first + 200; value++)
        if (rank == 0) send(value, 1), send(value, 2);
        else expect(value);
    MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    for (int round = 0, has_hit = 0; !has_hit; round++) {
        char name[32];
        sprintf(name, "scribbled.%d", round);
        stream(1000L * round);
        if (rank == 0) send(MARK, 1), send(0, 2);
        if (rank == 2) {
            expect(0);
            has_hit = scribble();
            fclose(fopen(name, "w"));
        }
        if (rank == 1) {
            while (access(name, F_OK)) usleep(1000);
            expect(MARK);
        }
        MPI_Bcast(&has_hit, 1, MPI_INT, 2, MPI_COMM_WORLD);
    }
    return pass("wild pointer");
}
