/* Writes a line to a file from a stack that has 8 KiB left, and says whether the memory below that has changed.
 *
 *   coroutine  on a stack of makecontext's
 *   unknown    on one that was not known to be small
 *   thread     at the end of a thread's
 *   handlers   in a signal's handler, and in another that interrupts it */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <ucontext.h>

enum { ROOM = 8192, BELOW = 32768 };
static _Alignas(64) char memory[BELOW + 60000];
static char *const stack = memory + BELOW;

static void log_line(void) {
    int file = open("log", O_WRONLY | O_CREAT | O_APPEND, 0644);
    REQUIRE(write(file, "line\n", 5) == 5 && close(file) == 0, "the write failed");
}

static void *descend(void *unused) {
    volatile char used[(char *)__builtin_frame_address(0) - stack - ROOM];
    used[0] = 0;
    log_line();
    return (void *)(long)used[0];
}

static void handle(int signal) {
    log_line();
    if (signal == SIGALRM) raise(SIGPROF);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "HOW");
    log_line();
    memset(memory, 1, BELOW);
    stack_t small = {.ss_sp = stack, .ss_size = ROOM}, shown;
    int is_unknown = !strcmp(argv[1], "unknown");
    if (is_unknown || !strcmp(argv[1], "coroutine")) {
        // Only the top of the stack is used.
        if (is_unknown) small.ss_sp = (void *)((long)stack - (1 << 20)), small.ss_size += 1 << 20;
        ucontext_t caller, coroutine;
        getcontext(&coroutine);
        coroutine.uc_stack = small, coroutine.uc_link = &caller;
        makecontext(&coroutine, log_line, 0), swapcontext(&caller, &coroutine);
    } else if (!strcmp(argv[1], "thread")) {
        pthread_t thread;
        pthread_attr_t attributes;
        pthread_attr_init(&attributes), pthread_attr_setstack(&attributes, stack, sizeof memory - BELOW);
        REQUIRE(pthread_create(&thread, &attributes, descend, NULL) == 0 && pthread_join(thread, NULL) == 0, "no thread");
    } else {
        struct sigaction action = {.sa_handler = handle, .sa_flags = SA_ONSTACK};
        sigaltstack(&small, NULL), sigaction(SIGALRM, &action, NULL), sigaction(SIGPROF, &action, NULL);
        raise(SIGALRM);
        sigaltstack(&(stack_t){.ss_flags = SS_DISABLE}, &shown);
        REQUIRE(shown.ss_sp == stack && shown.ss_size == ROOM && !shown.ss_flags, "it is shown another stack");
    }
    int changed = 0;
    for (int at = 0; at < BELOW; at++) changed += memory[at] != 1;
    printf("%d bytes changed\n", changed);
    return MPI_Finalize();
}
