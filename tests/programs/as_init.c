/* Sends SIGTERM, or another signal, to a process in the name of `init`. It needs no privilege, since the kernel believes what a queued signal says. */
#define _GNU_SOURCE
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int main(int argc, char **argv) {
    siginfo_t info = {.si_signo = argc > 2 ? atoi(argv[2]) : SIGTERM, .si_code = SI_QUEUE};
    info.si_pid = 1;
    return argc < 2 || syscall(SYS_rt_sigqueueinfo, atoi(argv[1]), info.si_signo, &info);
}
