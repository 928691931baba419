/* Prints readings of clocks that have no common name, and then waits for a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <pthread.h>
#include <time.h>

static void *sleep_for_ever(void *unused) {
    for (;;) pause();
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    pthread_t thread;
    clockid_t clocks[5] = {CLOCK_TAI};
    pthread_create(&thread, NULL, sleep_for_ever, NULL);
    REQUIRE(!clock_getcpuclockid(0, &clocks[1]) && !clock_getcpuclockid(getpid(), &clocks[2]), "it has no clock");
    REQUIRE(!pthread_getcpuclockid(pthread_self(), &clocks[3]) && !pthread_getcpuclockid(thread, &clocks[4]), "nor a thread");
    for (int which = 0; which < 5; which++) {
        struct timespec now;
        REQUIRE(clock_gettime(clocks[which], &now) == 0, "clock %d cannot be read", which);
        printf("%12ld.%09ld ", now.tv_sec, now.tv_nsec);
    }
    puts("\nread"), fflush(stdout);
    while (!is_told("stop")) usleep(2000);
    return MPI_Finalize();
}
