/* Holds a rank at a line of the test's choosing, until the test has struck.
 *
 * The symbolic link gates/RANK reads "SERIAL LINE PID". Any process but PID waits before its first line from LINE on,
 * and says so by making gates/held/RANK.SERIAL.PID. Regrow lets these calls through, so none is recorded
 * or replayed, and a gate holds a rank that is replaying too. */
#include <signal.h>
#include <sys/prctl.h>

static char gates[PATH_MAX], gate[PATH_MAX + 16];

#define unrecorded(number, first, second, third)                                                                 \
    ({                                                                                                           \
        long result;                                                                                             \
        __asm__ volatile("mov %1, %%eax; " UNSEEN                                                                \
                         : "=&a"(result)                                                                         \
                         : "i"(number), "D"((long)(first)), "S"((long)(second)), "d"((long)(third))              \
                         : "rcx", "r11", "memory");                                                              \
        result;                                                                                                  \
    })

static void nap(void) { unrecorded(SYS_nanosleep, (long)&(struct timespec){.tv_nsec = 5000000}, 0, 0); }

static void find_gate(void) {
    REQUIRE(getcwd(gates, sizeof gates - sizeof "/gates"), "there is no working directory");
    sprintf(gate, "%s/%d", strcat(gates, "/gates"), rank);
}

static void wait_at_gate(int line, int is_last) {
    /* The process's name tells the test how far the rank has got. */
    char name[16];
    sprintf(name, "line %d", line);
    unrecorded(SYS_prctl, PR_SET_NAME, (long)name, 0);
    for (;;) {
        char text[64] = {0}, held[PATH_MAX + 64];
        int serial, first, exempt;
        unrecorded(SYS_readlink, (long)gate, (long)text, sizeof text - 1);
        if (sscanf(text, "%d %d %d", &serial, &first, &exempt) != 3) return;
        int pid = unrecorded(SYS_getpid, 0, 0, 0);
        /* PID is about to be killed, and must not finish first. */
        while (pid == exempt && is_last) nap();
        if (pid == exempt || line < first) return;
        unrecorded(SYS_prctl, PR_SET_PTRACER, PR_SET_PTRACER_ANY, 0);
        sprintf(held, "%s/held/%d.%d.%d", gates, rank, serial, pid);
        sprintf(text, "%d", line);
        unrecorded(SYS_symlink, (long)text, (long)held, 0);
        nap();
    }
}
