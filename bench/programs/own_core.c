/* Binds a rank to one of the cores that it may use. A launcher cannot do that for machines that share a computer. */
#define _GNU_SOURCE
#include <sched.h>

void take_own_core(int rank) {
    cpu_set_t allowed, own;
    sched_getaffinity(0, sizeof allowed, &allowed);
    CPU_ZERO(&own);
    for (int core = 0, left = rank % CPU_COUNT(&allowed); left >= 0; core++)
        if (CPU_ISSET(core, &allowed) && left-- == 0) CPU_SET(core, &own);
    sched_setaffinity(0, sizeof own, &own);
}
