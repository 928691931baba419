/* What a program may rely on, though Regrow has changed its code and its tables. */
#define _GNU_SOURCE
#include "testing.h"
#include <pthread.h>
#include <x86intrin.h>

static int (*volatile hook)(const char *, ...) = printf;
static pthread_mutex_t mutex = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP;
static volatile int is_held;

static void *hold(void *unused) {
    pthread_mutex_lock(&mutex), is_held = 1, usleep(200000), pthread_mutex_unlock(&mutex);
    return unused;
}

int main(int argc, char **argv) {
    pthread_t thread;
    start(&argc, &argv, 0, "");
    REQUIRE(hook == printf, "a function has two addresses");
    for (uint64_t count = 0, before = 0, now; count < 20000; count++, before = now)
        REQUIRE((now = __rdtsc()) > before, "the cycle counter has stood still");
    /* Only the first incarnation spins on the mutex. */
    pthread_create(&thread, NULL, hold, NULL);
    while (!is_held) {}
    if (real_pid() == getpid()) pthread_mutex_lock(&mutex);
    pthread_join(thread, NULL);
    puts("under way"), fflush(stdout);
    while (!is_told("stop")) usleep(10000);
    return pass("unchanged code");
}
