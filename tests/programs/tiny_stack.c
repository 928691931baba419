/* A thread writes a line to a file with 1 KiB of its stack left. Says whether the memory below that stack has changed. */
#include "testing.h"
#include <fcntl.h>
#include <pthread.h>

enum { ROOM = 1024, BELOW = 32768 };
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

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    // The loader binds these functions here, where there is room for that.
    log_line();
    memset(memory, 1, BELOW);
    pthread_t thread;
    pthread_attr_t attributes;
    pthread_attr_init(&attributes), pthread_attr_setstack(&attributes, stack, sizeof memory - BELOW);
    REQUIRE(pthread_create(&thread, &attributes, descend, NULL) == 0 && pthread_join(thread, NULL) == 0, "no thread");
    int changed = 0;
    for (int at = 0; at < BELOW; at++) changed += memory[at] != 1;
    puts(changed ? "the stack is overrun" : "kept");
    return MPI_Finalize();
}
