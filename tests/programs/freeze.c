/* Stops a process just in front of the instruction with which it would enter the kernel to write TEXT, as a machine
 * may be paused anywhere.
 *
 * usage: freeze PID TEXT GATE    It makes the file GATE once it is watching, and returns when the process is stopped. */
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>

int main(int argc, char **argv) {
    if (argc != 4 || strlen(argv[2]) > sizeof(long)) return 2;
    int pid = atoi(argv[1]), status, pending = 0;
    struct user_regs_struct regs;
    if (ptrace(PTRACE_SEIZE, pid, 0, PTRACE_O_TRACESYSGOOD) || ptrace(PTRACE_INTERRUPT, pid, 0, 0)) return 1;
    if (waitpid(pid, &status, __WALL) < 0 || creat(argv[3], 0644) < 0) return 1;
    pending = status >> 16 ? 0 : WSTOPSIG(status);
    for (;;) {
        if (ptrace(PTRACE_SYSCALL, pid, 0, pending) || waitpid(pid, &status, __WALL) < 0 || !WIFSTOPPED(status)) return 1;
        pending = WSTOPSIG(status) & 0x80 || status >> 16 ? 0 : WSTOPSIG(status);
        ptrace(PTRACE_GETREGS, pid, 0, &regs);
        if (regs.orig_rax != SYS_write && regs.orig_rax != SYS_pwrite64) continue;
        long head = ptrace(PTRACE_PEEKDATA, pid, regs.rsi, 0);
        if (regs.rdx >= strlen(argv[2]) && memcmp(&head, argv[2], strlen(argv[2])) == 0) break;
    }
    /* The kernel skips the call, and the process is put back in front of the instruction. */
    regs.rax = regs.orig_rax, regs.orig_rax = -1, regs.rip -= 2;
    return ptrace(PTRACE_SETREGS, pid, 0, &regs) || kill(pid, SIGSTOP) || ptrace(PTRACE_DETACH, pid, 0, 0);
}
