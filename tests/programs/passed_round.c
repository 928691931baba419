/* Each step sends on a value that replay must repeat, or the job halts. With `time` it is a reading of the clock, taken after the main
 * thread has waited for another one with a time limit, as often as timing says. With `group` it is the process group.
 *
 * It goes on until there is a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <pthread.h>
#include <time.h>

static void *work(void *unused) {
    usleep(mix(__builtin_ia32_rdtsc(), 0) % 5000);
    return unused;
}

static uint64_t time_after_a_wait(void) {
    pthread_t worker;
    struct timespec limit;
    REQUIRE(!pthread_create(&worker, NULL, work, NULL), "no thread");
    do {
        clock_gettime(CLOCK_MONOTONIC, &limit);
        limit.tv_nsec += 200000;
        limit.tv_sec += limit.tv_nsec / 1000000000, limit.tv_nsec %= 1000000000;
    } while (pthread_clockjoin_np(worker, NULL, CLOCK_MONOTONIC, &limit));
    return bits_of(MPI_Wtime());
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "time|group");
    uint64_t digest = 0;
    for (int step = 0; step % 10 || !is_told("stop"); step++) {
        digest = pass_round(mix(digest, strcmp(argv[1], "time") ? (uint64_t)getpgrp() : time_after_a_wait()));
        if (rank == 0 && step == 200) puts("under way"), fflush(stdout);
    }
    return pass("passed round");
}
