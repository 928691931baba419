/* Rank 1 overwrites a message in its log once rank 0 has received it. Rank 0 looks at that message only when there is a file `stop`. */
#include "testing.h"

static const long MARK = 0x5eed0123456789ab;

static void scribble(void) {
    char line[512];
    FILE *maps = fopen("/proc/self/maps", "r");
    for (char *from, *to; fgets(line, sizeof line, maps);) {
        if (!strstr(line, "regrow-link") || sscanf(line, "%p-%p", &from, &to) != 2) continue;
        for (char *at = from; at + sizeof MARK <= to && at < from + (32 << 20); at++)
            if (!memcmp(at, &MARK, sizeof MARK)) *at = 0;
    }
    fclose(maps);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    long value = MARK;
    MPI_Bcast(&value, 1, MPI_LONG, 1, MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) scribble(), puts("scribbled"), fflush(stdout);
    while (!is_told("stop")) usleep(10000);
    if (value != MARK) puts("changed");
    return pass("wild log");
}
