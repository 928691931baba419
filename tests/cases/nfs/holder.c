/* usage: holder PID FILE. Holds that process just inside its next write to that file, or its next rename if FILE is `rename`.
 * It says `watching` and then `held`, and lets the call go on when it is ended. Cut the link meanwhile, and the call is in flight. */
#define _GNU_SOURCE
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

static int is_wanted(int pid, const char *file) {
    struct __ptrace_syscall_info call;
    char link[64], path[4096] = "";
    if (ptrace(PTRACE_GET_SYSCALL_INFO, pid, sizeof call, &call) < 0 || call.op != PTRACE_SYSCALL_INFO_ENTRY) return 0;
    long number = call.entry.nr;
    if (!strcmp(file, "rename")) return number == SYS_rename || number == SYS_renameat || number == SYS_renameat2;
    if (number != SYS_write && number != SYS_pwrite64 && number != SYS_pwritev2) return 0;
    sprintf(link, "/proc/%d/fd/%d", pid, (int)call.entry.args[0]);
    return readlink(link, path, sizeof path - 1) > 0 && !strncmp(basename(path), file, strlen(file));
}

int main(int argc, char **argv) {
    int pid = atoi(argv[1]), status;
    if (ptrace(PTRACE_SEIZE, pid, 0, PTRACE_O_TRACESYSGOOD) || ptrace(PTRACE_INTERRUPT, pid, 0, 0)) return perror("holder"), 1;
    puts("watching"), fflush(stdout);
    while (waitpid(pid, &status, 0) == pid && WIFSTOPPED(status)) {
        int is_call = WSTOPSIG(status) == (SIGTRAP | 0x80);
        if (is_call && is_wanted(pid, argv[2])) puts("held"), fflush(stdout), pause();
        ptrace(PTRACE_SYSCALL, pid, 0, is_call || status >> 16 ? 0 : WSTOPSIG(status));
    }
    return 1;
}
