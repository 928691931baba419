/* Times its work by each clock of processor time, from its start until there is a file called `stop`. */
#include "testing.h"
#include <sys/resource.h>
#include <time.h>

static double seconds(struct timespec time) { return time.tv_sec + time.tv_nsec / 1e9; }

static double worked(void) {
    struct timespec time;
    long call = SYS_clock_gettime;
    __asm__ volatile(UNSEEN : "+a"(call) : "D"((long)CLOCK_THREAD_CPUTIME_ID), "S"(&time) : "rcx", "r11", "memory");
    return seconds(time);
}

static void work(double length) {
    for (double end = worked() + length; worked() < end;) {}
}

static double reading(int clock) {
    struct timespec time;
    struct rusage usage;
    if (clock < 2) return clock_gettime(clock ? CLOCK_THREAD_CPUTIME_ID : CLOCK_PROCESS_CPUTIME_ID, &time), seconds(time);
    getrusage(RUSAGE_SELF, &usage);
    return usage.ru_utime.tv_sec + usage.ru_stime.tv_sec + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    double began[3];
    /* So a successor has used less, as one does that need not wait for messages. */
    if (real_pid() == getpid()) work(0.5);
    for (int clock = 0; clock < 3; clock++) began[clock] = reading(clock);
    work(0.3);
    puts("has worked"), fflush(stdout);
    while (!is_told("stop")) usleep(50000);
    for (int clock = 0; clock < 3; clock++) {
        double lasted = reading(clock) - began[clock];
        REQUIRE(lasted > 0.29, "by clock %d the work took %f s", clock, lasted);
    }
    return pass("long interval");
}
