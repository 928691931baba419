/* Kills a process at one of its next system calls, and others with it. That reaches every point inside a file call,
 * whatever system calls Regrow makes for it, and needs no knowledge of them.
 *
 * usage: tracer before|after any|change COUNT SECONDS PID [OTHERS...]
 *
 * It prints "attached" once it is watching, and the number of the call when it has struck. If the process has not
 * made COUNT such calls within SECONDS, it is killed wherever it is, and the number is -1. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>

static int is_change(struct __ptrace_syscall_info *call) {
    switch (call->entry.nr) {
    case SYS_open: return !!(call->entry.args[1] & (O_CREAT | O_TRUNC));
    case SYS_openat: return !!(call->entry.args[2] & (O_CREAT | O_TRUNC));
    case SYS_openat2: case SYS_creat: case SYS_write: case SYS_writev: case SYS_pwrite64: case SYS_pwritev:
    case SYS_pwritev2: case SYS_sendfile: case SYS_copy_file_range: case SYS_splice: case SYS_truncate:
    case SYS_ftruncate: case SYS_fallocate: case SYS_mkdir: case SYS_mkdirat: case SYS_rmdir: case SYS_unlink:
    case SYS_unlinkat: case SYS_rename: case SYS_renameat: case SYS_renameat2: case SYS_link: case SYS_linkat:
    case SYS_symlink: case SYS_symlinkat: case SYS_chmod: case SYS_fchmod: case SYS_fchmodat: case SYS_utimensat:
    case SYS_setxattr: case SYS_fsetxattr: case SYS_removexattr: case SYS_fremovexattr: case SYS_flock: return 1;
    default: return 0;
    }
}

/* A rank makes any number of these while it waits, or looks at its gate. */
static int is_idle(long number) {
    return number == SYS_futex || number == SYS_sched_yield || number == SYS_nanosleep || number == SYS_readlink ||
           number == SYS_clock_nanosleep || number == SYS_clock_gettime || number == SYS_getpid || number == SYS_prctl;
}

static void interrupt(int signal) { (void)signal; }

int main(int argc, char **argv) {
    if (argc < 6) return 2;
    int is_before = !strcmp(argv[1], "before"), only_changes = !strcmp(argv[2], "change");
    int left = atoi(argv[3]), pid = atoi(argv[5]), has_left_gate = 0, status;
    long struck = -1;
    if (ptrace(PTRACE_SEIZE, pid, 0, PTRACE_O_TRACESYSGOOD) || ptrace(PTRACE_INTERRUPT, pid, 0, 0)) return 1;
    puts("attached");
    fflush(stdout);
    sigset_t alarm;
    sigemptyset(&alarm), sigaddset(&alarm, SIGALRM);
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = interrupt}, NULL);
    /* It repeats, since only a signal that comes during the wait ends that. */
    setitimer(ITIMER_REAL, &(struct itimerval){{.tv_usec = 1000}, {.tv_sec = atoi(argv[4])}}, NULL);

    while (waitpid(pid, &status, __WALL) == pid && WIFSTOPPED(status)) {
        int is_call = WSTOPSIG(status) == (SIGTRAP | 0x80);
        struct __ptrace_syscall_info call = {0};
        if (is_call) ptrace(PTRACE_GET_SYSCALL_INFO, pid, sizeof call, &call);
        if (struck >= 0 && call.op == PTRACE_SYSCALL_INFO_EXIT) break;
        if (call.op == PTRACE_SYSCALL_INFO_ENTRY && !is_idle(call.entry.nr)) {
            has_left_gate |= call.entry.nr != SYS_symlink;
            if (has_left_gate && (!only_changes || is_change(&call)) && !--left) struck = call.entry.nr;
            if (struck >= 0 && is_before) break;
        }
        ptrace(PTRACE_SYSCALL, pid, 0, is_call || status >> 16 ? 0 : WSTOPSIG(status));
    }
    sigprocmask(SIG_BLOCK, &alarm, NULL);
    for (int i = argc - 1; i >= 5; i--) kill(atoi(argv[i]), SIGKILL);
    printf("%ld\n", struck);
    return 0;
}
