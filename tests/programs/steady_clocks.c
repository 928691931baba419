/* Reads clocks in ways that are not recorded. None may run backwards.
 *
 *   used     Two threads read their own and the process's processor time, until there is a file called `stop`.
 *   beside   The main thread reads a clock in every step, and now and then does so while another thread is in MPI. */
#define _GNU_SOURCE
#include "testing.h"
#include <pthread.h>
#include <stdatomic.h>
#include <sys/resource.h>
#include <sys/times.h>
#include <time.h>

static atomic_int has_stopped, backwards;

static int64_t now(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * INT64_C(1000000000) + time.tv_nsec;
}

static int64_t used(int who) {
    struct rusage usage;
    getrusage(who, &usage);
    return (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * INT64_C(1000000) + usage.ru_utime.tv_usec + usage.ru_stime.tv_usec;
}

static void read_processor_time(int64_t *before) {
    struct tms ticks;
    times(&ticks);
    int64_t readings[] = {now(CLOCK_PROCESS_CPUTIME_ID), now(CLOCK_THREAD_CPUTIME_ID), used(RUSAGE_SELF), used(RUSAGE_THREAD),
                          ticks.tms_utime + ticks.tms_stime};
    for (int which = 0; which < 5; before[which] = readings[which], which++)
        if (readings[which] < before[which]) backwards |= 1 << which;
    for (volatile int work = 0; work < 100000; work++) {}
    usleep(1000);
}

static void *keep_reading(void *unused) {
    int64_t before[5] = {0};
    while (!has_stopped) read_processor_time(before);
    read_processor_time(before);
    return unused;
}

static void *receive(void *unused) {
    MPI_Recv(NULL, 0, MPI_INT, 1, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    return unused;
}

static void read_time(void) {
    static int64_t before;
    int64_t reading = now(CLOCK_MONOTONIC);
    backwards |= reading < before;
    before = reading;
}

int main(int argc, char **argv) {
    int provided;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_SERIALIZED, &provided);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    pthread_t thread;
    if (!strcmp(argv[1], "used")) {
        pthread_create(&thread, NULL, keep_reading, NULL);
        for (int64_t before[5] = {0}; !has_stopped; read_processor_time(before)) has_stopped = is_told("stop");
        pthread_join(thread, NULL);
    }
    for (int round = 0; !strcmp(argv[1], "beside") && round < 10; round++) {
        for (int step = 0; step < 300; step++) read_time(), pass_round(0);
        if (rank == 1) {
            usleep(20000), MPI_Send(NULL, 0, MPI_INT, 0, 1, MPI_COMM_WORLD);
            continue;
        }
        pthread_create(&thread, NULL, receive, NULL);
        /* A sleep would make the next reading exact. */
        for (uint64_t end = real_cycles() + 10000000; real_cycles() < end;) {}
        read_time();
        pthread_join(thread, NULL);
    }
    REQUIRE(!backwards, "the clocks %#x ran backwards", backwards);
    return pass("steady clocks");
}
