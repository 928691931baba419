/* Calls `vfork` beside busy threads and a timer, makes `ready`, and prints what it has once there is a file called `stop`.
 *   heap, array, variable, frame   The child stores there, and runs a command. The frame is far up the stack.
 *   nothing   It runs many commands, and stores nothing. Their words lie elsewhere in each incarnation.
 *   command   Its command has a word on the heap that is not recorded.
 *   waits     It waits for one of the threads. */
#define _GNU_SOURCE
#include "testing.h"
#include <pthread.h>
#include <signal.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <x86intrin.h>

static const char *what;
static volatile int variable, ticks;

static int is(const char *name) { return !strcmp(what, name); }

static void count_tick(int number) { ticks += number; }

static void *churn(void *count) {
    for (;; usleep(100)) free(strdup(what)), ++*(volatile long *)count;
}

__attribute__((noinline)) static void run(volatile int *place, volatile long *count) {
    sigset_t mask;
    int status;
    char *word = (char *)malloc(8192) + __rdtsc() / 64 % 8000;
    sprintf(word, "word %llu", is("command") ? __rdtsc() : 1);
    if (vfork() == 0) {
        if (place) *place = 1;
        for (long first = *count; is("waits") && *count == first;) usleep(1000);
        sigprocmask(SIG_BLOCK, NULL, &mask);
        _exit(sigismember(&mask, SIGALRM) || execlp("true", "true", word, NULL));
    }
    while (wait(&status) < 0) {}
    sigprocmask(SIG_BLOCK, NULL, &mask);
    REQUIRE(status == 0 && !sigismember(&mask, SIGALRM), "the child has failed, or a signal is still blocked");
}

int main(int argc, char **argv) {
    volatile int frame[1 << 16] = {0}, *place = NULL;
    volatile long *count = calloc(1, sizeof *count);
    pthread_t thread;
    start(&argc, &argv, 1, "WHAT");
    what = argv[1];
    if (is("heap") || is("array")) place = calloc(1, is("array") ? 1 << 30 : 4);
    if (is("array")) place += 1 << 27;
    if (is("variable") || is("frame")) place = is("frame") ? &frame[1 << 15] : &variable;
    for (int threads = 0; threads < 3; threads++) pthread_create(&thread, NULL, churn, (void *)count);
    signal(SIGALRM, count_tick), setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, NULL);
    for (int left = is("nothing") ? 50 : 1; left; left--) run(place, count);
    setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
    fclose(fopen("ready", "w"));
    while (access("stop", F_OK)) usleep(2000);
    printf("%d\n", place ? *place : 0);
    MPI_Finalize();
}
