/* Starts children in its own memory, makes `ready`, and prints 1 for a store that it has once there is a file called `stop`.
 *   random     A child of `vfork` draws a random number, which changes a variable of the C library's.
 *   errno      It fails to run a command, and says so.
 *   suspended  A child of `clone` stores and runs a command, while the rank is suspended.
 *   beside     One stores while the rank runs on.
 *   popen      Children of `vfork` store nothing, while another thread keeps calling `popen`. */
#define _GNU_SOURCE
#include "testing.h"
#include <errno.h>
#include <pthread.h>
#include <sched.h>
#include <sys/wait.h>

static const char *what;
static volatile int variable, is_done;
static char stack[1 << 20] __attribute__((aligned(16)));

static int is(const char *name) { return !strcmp(what, name); }

static int store(void *unused) {
    variable = 1;
    return execlp("true", "true", unused, NULL);
}

static void *keep_opening(void *unused) {
    while (!is_done) pclose(popen("true", "r"));
    return unused;
}

/* Returns the child's `errno`. */
__attribute__((noinline)) static int run(void) {
    errno = 0;
    pid_t child = vfork();
    if (child == 0) {
        if (is("random")) rand();
        execl(is("errno") ? "/no/such/command" : "/bin/true", "true", NULL);
        _exit(fputs("the command cannot be run\n", stderr));
    }
    int error = errno;
    waitpid(child, NULL, 0);
    return error;
}

int main(int argc, char **argv) {
    pthread_t thread;
    start(&argc, &argv, 1, "WHAT");
    what = argv[1];
    if (is("random")) {
        int first = (srand(1), rand());
        srand(1), run(), variable = rand() != first;
    } else if (is("errno")) {
        variable = run() == ENOENT;
    } else if (is("popen")) {
        pthread_create(&thread, NULL, keep_opening, NULL);
        for (int left = 40; left; left--) run();
        is_done = 1, pthread_join(thread, NULL);
    } else {
        clone(store, stack + sizeof stack, CLONE_VM | SIGCHLD | (is("suspended") ? CLONE_VFORK : 0), NULL);
        wait(NULL);
    }
    fclose(fopen("ready", "w"));
    while (access("stop", F_OK)) usleep(2000);
    printf("%d\n", variable);
    MPI_Finalize();
}
