/* Stops a process at the system call that writes TEXT, or makes a directory or empties a file of that name, as a machine may be paused anywhere.
 *
 * usage: freeze PID early|before|inside|last|after TEXT
 * The TEXT `unlink` stands for any deletion, `chmod` for any change of an open file's mode, and `truncate` for any opening that empties a file.
 * It makes the file `go` once it is watching. `before` is in front of the instruction, and `after` is behind it. In both
 * cases it returns when the process is stopped. `inside` makes `frozen`, and lets the call go on when its stdin ends.
 * `last` does so too, but kills the process as the call returns.
 * `early` is like `after`, but for the call that sets the timer of the lease, which follows the claim. */
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>

int main(int argc, char **argv) {
    if (argc != 4 || strlen(argv[3]) > sizeof(long)) return 2;
    int pid = atoi(argv[1]), status;
    struct user_regs_struct regs;
    if (ptrace(PTRACE_SEIZE, pid, 0, PTRACE_O_TRACESYSGOOD) || ptrace(PTRACE_INTERRUPT, pid, 0, 0)) return 1;
    if (waitpid(pid, &status, __WALL) < 0 || creat("go", 0644) < 0) return 1;
    for (;;) {
        int pending = WSTOPSIG(status) & 0x80 || status >> 16 ? 0 : WSTOPSIG(status);
        if (ptrace(PTRACE_SYSCALL, pid, 0, pending) || waitpid(pid, &status, __WALL) < 0 || !WIFSTOPPED(status)) return 1;
        ptrace(PTRACE_GETREGS, pid, 0, &regs);
        if (regs.orig_rax == SYS_timer_settime && !strcmp(argv[2], "early")) break;
        if (!strcmp(argv[3], "unlink") && (regs.orig_rax == SYS_unlink || regs.orig_rax == SYS_unlinkat)) break;
        if (!strcmp(argv[3], "chmod") && regs.orig_rax == SYS_fchmod) break;
        int empties = regs.orig_rax == SYS_openat && regs.rdx & O_TRUNC;
        if (empties && !strcmp(argv[3], "truncate")) break;
        if (!empties && regs.orig_rax != SYS_write && regs.orig_rax != SYS_pwrite64 && regs.orig_rax != SYS_mkdirat) continue;
        long head = ptrace(PTRACE_PEEKDATA, pid, regs.rsi, 0);
        if (memcmp(&head, argv[3], strlen(argv[3])) == 0) break;
    }
    if (!strcmp(argv[2], "inside")) return creat("frozen", 0644) < 0 || getchar() != EOF || ptrace(PTRACE_DETACH, pid, 0, 0);
    if (!strcmp(argv[2], "last")) {
        if (creat("frozen", 0644) < 0 || getchar() != EOF) return 1;
        return ptrace(PTRACE_SYSCALL, pid, 0, 0) || waitpid(pid, &status, __WALL) < 0 || kill(pid, SIGKILL);
    }
    if (!strcmp(argv[2], "before")) {
        /* The kernel skips the call, and the process is put back in front of the instruction. */
        regs.rax = regs.orig_rax, regs.orig_rax = -1, regs.rip -= 2;
        if (ptrace(PTRACE_SETREGS, pid, 0, &regs)) return 1;
    } else if (ptrace(PTRACE_SYSCALL, pid, 0, 0) || waitpid(pid, &status, __WALL) < 0) {
        return 1;
    }
    return kill(pid, SIGSTOP) || ptrace(PTRACE_DETACH, pid, 0, 0);
}
