/* Preloaded, it makes the kernel refuse the `prctl` whose number is $REFUSED_PRCTL, as one that does not know it would.
 * With $REFUSED_OPERATION, only that second argument is refused. With $REFUSED_ON, only on that node of Slurm's. */
#include <errno.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#define LOAD(field) BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, field))
#define UNLESS(value, skipped) BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, value, 0, skipped)

__attribute__((constructor)) static void refuse(void) {
    const char *operation = getenv("REFUSED_OPERATION");
    if (getenv("REFUSED_ON") && strcmp(getenv("REFUSED_ON"), getenv("SLURMD_NODENAME") ?: "")) return;
    struct sock_filter steps[] = {
        LOAD(nr),
        UNLESS(SYS_prctl, 5),
        LOAD(args[0]),
        UNLESS(atoi(getenv("REFUSED_PRCTL")), 3),
        LOAD(args[1]),
        UNLESS(operation ? atoi(operation) : 0, operation != NULL),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter)) abort();
}
