/* Starts children in its own memory, makes `ready`, and prints 1 for a store that it has once there is a file called `stop`.
 *   suspended  A child of `clone` stores and runs a command, while the rank is suspended.
 *   beside     One stores while the rank runs on.
 *   busy       One looks at files while the rank does too.
 *   popen      Children of `vfork` store nothing, while another thread keeps calling `popen`. */
#define _GNU_SOURCE
#include "testing.h"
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

static int look(void *unused) {
    for (int left = 5000; left; left--) execl("absent", "absent", NULL), access("absent", F_OK);
    variable = 1;
    return unused != NULL;
}

static void *keep_opening(void *unused) {
    while (!is_done) pclose(popen("true", "r"));
    return unused;
}

__attribute__((noinline)) static void run(void) {
    pid_t child = vfork();
    if (child == 0) _exit(execl("/bin/true", "true", NULL));
    waitpid(child, NULL, 0);
}

int main(int argc, char **argv) {
    pthread_t thread;
    start(&argc, &argv, 1, "WHAT");
    what = argv[1];
    if (is("popen")) {
        pthread_create(&thread, NULL, keep_opening, NULL);
        for (int left = 40; left; left--) run();
        is_done = 1, pthread_join(thread, NULL);
    } else if (is("busy")) {
        int status;
        clone(look, stack + sizeof stack, CLONE_VM | SIGCHLD, NULL), look(NULL);
        if (wait(&status) < 0 || status) MPI_Abort(MPI_COMM_WORLD, 3);
    } else {
        clone(store, stack + sizeof stack, CLONE_VM | SIGCHLD | (is("suspended") ? CLONE_VFORK : 0), NULL);
        wait(NULL);
    }
    fclose(fopen("ready", "w"));
    while (access("stop", F_OK)) usleep(2000);
    printf("%d\n", variable);
    MPI_Finalize();
}
