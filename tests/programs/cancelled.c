/* `pthread_cancel` may strike at any instruction of a wait, and runs the thread's destructors only if it can unwind from
 * there. So this steps through a sleep and a timed wait, and tries to unwind at each instruction. */
#define _GNU_SOURCE
#include "testing.h"
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <unwind.h>

static volatile int is_reached, steps, dead_ends;
static void *step_through_sleep(void *);

static _Unwind_Reason_Code visit(struct _Unwind_Context *frame, void *unused) {
    is_reached |= _Unwind_GetRegionStart(frame) == (uintptr_t)step_through_sleep;
    return is_reached ? _URC_END_OF_STACK : _URC_NO_REASON;
}

static void unwind(int unused) {
    is_reached = 0;
    _Unwind_Backtrace(visit, NULL);
    steps++, dead_ends += !is_reached;
}

static void *step_through_sleep(void *unused) {
    sem_t never;
    sem_init(&never, 0, 0);
    usleep(1), sem_timedwait(&never, &(struct timespec){1}), unwind(0);
    __builtin_ia32_writeeflags_u64(__builtin_ia32_readeflags_u64() | 0x100);
    usleep(1), sem_timedwait(&never, &(struct timespec){1});
    __builtin_ia32_writeeflags_u64(__builtin_ia32_readeflags_u64() & ~0x100);
    return unused;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    signal(SIGTRAP, unwind);
    pthread_t thread;
    pthread_create(&thread, NULL, step_through_sleep, NULL), pthread_join(thread, NULL);
    printf("%d dead ends in %d steps\n", dead_ends, steps);
    return MPI_Finalize();
}
