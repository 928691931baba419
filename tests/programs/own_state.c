/* Prints what its argument names, and again once there is a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <pthread.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/resource.h>

enum { GUARD_INSTALL = 102 };

static char *guarded;

static __attribute__((noinline)) long use_stack(long len) {
    volatile char bytes[len];
    for (long at = len; at > 0; at -= 4096) bytes[at - 1] = 1;
    return len * bytes[len - 1];
}

static void show(const char *what, int is_late) {
    if (!strcmp(what, "random")) {
        printf("%lx %lx\n", ((long *)getauxval(AT_RANDOM))[0], ((long *)getauxval(AT_RANDOM))[1]);
    } else if (!strcmp(what, "files")) {
        static FILE *last;
        for (int at = 0; at < 1100 && !is_late; at++) last = fopen("station", "a");
        printf("%d %s\n", fputc('x', last) + fflush(last), realpath("/proc/self/cwd", NULL) ? "found" : "lost");
    } else if (!strcmp(what, "guard")) {
        printf("%s\n", mincore(guarded, 1, (void *)guarded) ? "guarded" : "open");
    } else {
        struct rlimit limit;
        pthread_attr_t usual;
        size_t of_threads;
        getrlimit(RLIMIT_STACK, &limit), pthread_getattr_default_np(&usual), pthread_attr_getstacksize(&usual, &of_threads);
        printf("%ld %zu\n", limit.rlim_cur >> 10, of_threads >> 10);
        limit.rlim_cur = limit.rlim_max;
        if (is_late) setrlimit(RLIMIT_STACK, &limit), use_stack(200 << 20);
    }
    fflush(stdout);
}

static void *idle(void *nothing) {
    while (!nothing) pause();
    return nothing;
}

int main(int argc, char **argv) {
    pthread_t thread;
    guarded = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (madvise(guarded, 4096, GUARD_INSTALL)) mprotect(guarded, 4096, PROT_NONE);
    pthread_create(&thread, NULL, idle, NULL);
    start(&argc, &argv, 1, "random|files|guard|stack");
    show(argv[1], 0);
    while (!is_told("stop")) usleep(5000);
    show(argv[1], 1);
    MPI_Finalize();
}
