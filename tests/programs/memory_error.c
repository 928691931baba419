/* Preloaded, it reports a memory error to the process as the kernel would, on SIGWINCH. */
#include <signal.h>
#include <sys/syscall.h>
#include <unistd.h>

static void strike(int unused) {
    siginfo_t info = {.si_signo = SIGBUS, .si_code = BUS_MCEERR_AR};
    syscall(SYS_rt_tgsigqueueinfo, getpid(), syscall(SYS_gettid), SIGBUS, &info);
}

__attribute__((constructor)) static void prepare(void) { signal(SIGWINCH, strike); }
