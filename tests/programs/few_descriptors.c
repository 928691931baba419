/* Rank 0 has lanes from other machines, lowers its limit on descriptors below their number, and then waits for 2 s.
 * It must sleep, which shows in how often it gives up its core. */
#define _GNU_SOURCE
#include "testing.h"
#include <sys/resource.h>

static long sleeps(void) {
    struct rusage usage;
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_nvcsw;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    for (int step = 0; step % 100 || !is_told("go"); step++) pass_round(0);
    if (rank == 0) setrlimit(RLIMIT_NOFILE, &(struct rlimit){1, 1});
    for (int step = 0; step < 1000; step++) pass_round(0);
    long before = sleeps();
    if (rank == 1) sleep(2);
    pass_round(0);
    REQUIRE(sleeps() > before, "it never slept");
    return pass("few descriptors");
}
