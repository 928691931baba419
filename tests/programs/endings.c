/* Ends badly, in one of several ways. It needs at least four ranks.
 *
 *   codes   after MPI_Finalize, rank 2 exits with 12 and rank 3 with 5
 *   abort   rank 2 calls MPI_Abort with 42, while the others wait for it
 *   crash   rank 2 has a segmentation fault, at the same point in every incarnation
 *   kill    likewise, it gets SIGKILL
 *   memory  likewise, after a kill for lack of memory has been counted in the file `vmstat`
 */
#include "testing.h"

#include <fcntl.h>
#include <signal.h>
#include <sys/resource.h>

/* A bare system call, which Regrow neither records nor replays, as it would not the kernel's own doing. */
static long bare(long number, long first, long second, long third) {
    __asm__ volatile(UNSEEN : "+a"(number) : "D"(first), "S"(second), "d"(third) : "rcx", "r11", "memory");
    return number;
}

/* The file holds `oom_kill 1`, and each further digit makes that more. */
static void count_oom_kill(void) {
    enum { WRITE = 1, OPEN = 2 };
    bare(WRITE, bare(OPEN, (long)"vmstat", O_WRONLY | O_APPEND, 0), (long)"0", 1);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "codes|abort|crash|kill|memory");
    for (int step = 0; step < 100; step++) pass_round(step);

    if (rank == 2) {
        puts("last words");
        fflush(stdout);
        if (!strcmp(argv[1], "abort")) MPI_Abort(MPI_COMM_WORLD, 42);
        if (!strcmp(argv[1], "crash")) {
            setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0});
            *(volatile int *)NULL = 0;
        }
        if (!strcmp(argv[1], "memory")) count_oom_kill();
        if (!strcmp(argv[1], "memory") || !strcmp(argv[1], "kill")) raise(SIGKILL);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_Finalize();
    return rank == 2 ? 12 : rank == 3 ? 5 : 0;
}
