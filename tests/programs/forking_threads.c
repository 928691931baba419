/* Forks while other threads are in calls that concern Regrow. Each child makes such calls too, and so does a thread of its own.
 * The argument says who does this: the `rank`, its `child`, or a part of its `script`, forked before `MPI_Init`. */
#define _GNU_SOURCE
#include "testing.h"
#include <pthread.h>
#include <stdatomic.h>
#include <sys/syscall.h>
#include <sys/wait.h>

enum { THREADS = 3, FORKS = 150 };

static atomic_int is_done;

static void *look(void *unused) {
    do {
        access("a/file/that/is/not/there", F_OK);
        unlink("another");
    } while (!is_done);
    return unused;
}

static int has_succeeded(pid_t child) {
    int status;
    return waitpid(child, &status, 0) == child && status == 0;
}

static int fork_beside_threads(void) {
    pthread_t threads[THREADS];
    int failures = 0;
    for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, look, NULL);
    for (int i = 0; i < FORKS; i++) {
        /* The bare call runs no handlers. */
        pid_t child = i % 2 ? syscall(SYS_fork) : fork();
        if (child == 0) {
            is_done = 1;
            look(NULL);
            if (i % 2 == 0 && (pthread_create(threads, NULL, look, NULL) || pthread_join(*threads, NULL))) _exit(1);
            execl("/bin/true", "true", NULL);
            _exit(1);
        }
        failures += !has_succeeded(child);
    }
    is_done = 1;
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    return failures == 0;
}

int main(int argc, char **argv) {
    if (!strcmp(argv[1], "script")) {
        pid_t child = fork();
        if (child == 0) _exit(!fork_beside_threads());
        if (!has_succeeded(child)) return 1;
    }
    start(&argc, &argv, 1, "rank|child|script");
    if (!strcmp(argv[1], "rank")) REQUIRE(fork_beside_threads(), "a child has failed");
    if (!strcmp(argv[1], "child")) {
        pid_t child = fork();
        if (child == 0) _exit(!fork_beside_threads());
        REQUIRE(has_succeeded(child), "a child has failed");
    }
    return pass("forking_threads");
}
