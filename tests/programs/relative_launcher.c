/* A launcher that begins as a program in Go does, with calls of its own, and then needs the file `conf` beside its own executable. */
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static long own_call(long number, long first, long second, long third) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(first), "S"(second), "d"(third) : "rcx", "r11", "memory");
    return number;
}

int main(int argc, char **argv) {
    static char room[1 << 16], path[4096];
    stack_t stack = {.ss_sp = room, .ss_size = sizeof room};
    if (getenv("GREET")) dprintf(2, "greetings\n");
    own_call(SYS_fcntl, 0, F_GETFD, 0);
    own_call(SYS_sigaltstack, (long)&stack, 0, 0);
    own_call(SYS_readlink, (long)"/proc/self/exe", (long)path, 4000);
    strcpy(strrchr(path, '/'), "/conf");
    if (argc < 2 || access(path, R_OK)) return fprintf(stderr, "there is no %s\n", path), 9;
    execv(argv[1], argv + 1);
    return 8;
}
