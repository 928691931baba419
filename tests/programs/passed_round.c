/* Each step sends on a value that replay must repeat, or the job halts. With `time` it is a reading of the clock, taken after the main
 * thread has waited for another one with a time limit, as often as timing says. With `group` it is the process group.
 * With `identity` it is also the session and the start in `/proc`, and those must never change.
 *
 * It goes on until there is a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <pthread.h>
#include <signal.h>
#include <sys/time.h>
#include <time.h>

static void *work(void *unused) {
    usleep(mix(real_cycles(), 0) % 5000);
    return unused;
}

__attribute__((noipa)) static void read_clock(struct timespec *time) { REQUIRE(!clock_gettime(CLOCK_MONOTONIC, time), "no clock"); }

static uint64_t time_after_a_wait(const char *how) {
    pthread_t worker;
    struct timespec limit;
    REQUIRE(!pthread_create(&worker, NULL, work, NULL), "no thread");
    do {
        read_clock(&limit);
        limit.tv_nsec += 200000;
        limit.tv_sec += limit.tv_nsec / 1000000000, limit.tv_nsec %= 1000000000;
    } while (pthread_clockjoin_np(worker, NULL, CLOCK_MONOTONIC, &limit));
    if (!*how) return bits_of(MPI_Wtime());
    if (!strcmp(how, "-from-one-place")) read_clock(&limit);
    return limit.tv_nsec;
}

/* A limit in whole seconds has passed already. */
static uint64_t time_after_a_wait_by_the_calendar(int is_in_seconds) {
    pthread_t worker;
    struct timespec limit;
    struct timeval now;
    REQUIRE(!pthread_create(&worker, NULL, work, NULL), "no thread");
    do {
        if (is_in_seconds) usleep(200), now = (struct timeval){time(NULL), 0};
        else gettimeofday(&now, NULL), now.tv_usec += 200;
        limit = (struct timespec){now.tv_sec + now.tv_usec / 1000000, now.tv_usec % 1000000 * 1000};
    } while (pthread_timedjoin_np(worker, NULL, &limit));
    return bits_of(MPI_Wtime());
}

static uint64_t value_of(const char *what) {
    if (!strcmp(what, "time-of-day")) return time_after_a_wait_by_the_calendar(0);
    if (!strcmp(what, "time-in-seconds")) return time_after_a_wait_by_the_calendar(1);
    return strncmp(what, "time", 4) ? (uint64_t)getpgrp() : time_after_a_wait(what + 4);
}

static uint64_t identity(void) {
    static uint64_t first;
    int pid = 0, group = 0, session = 0;
    uint64_t started = 0;
    FILE *file = fopen("/proc/self/stat", "r");
    int found = fscanf(file, "%d %*s %*s %*s %d %d %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %*s %" SCNu64, &pid, &group,
                       &session, &started);
    fclose(file);
    REQUIRE(found == 4 && pid == getpid() && group == getpgrp() && group == getpgid(pid) && session == getsid(0), "its ids disagree");
    REQUIRE(!kill(-group, 0) && !setpgid(0, group), "its group has gone");
    uint64_t digest = mix(mix(group, session), started);
    REQUIRE(digest == (first = first ? first : digest), "it has become another process");
    return digest;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "time|time-from-one-place|time-of-the-last-wait|time-of-day|time-in-seconds|group|identity");
    uint64_t digest = 0;
    for (int step = 0; step % 10 || !is_told("stop"); step++) {
        if (!strcmp(argv[1], "identity")) digest = mix(digest, identity());
        digest = pass_round(mix(digest, value_of(argv[1])));
        if (rank == 0 && step == 200) puts("under way"), fflush(stdout);
    }
    return pass("passed round");
}
