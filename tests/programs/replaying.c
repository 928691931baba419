/* Passes a digest round the ring in ten stretches of equal length, and then waits for a file `stop`.
 *
 * Once there is a file `gated`, stretch N ends only when there is one named `passN`. Regrow sees none of that, so a
 * test can stop a replay on its way. A rank that comes out of a nap too early makes a directory `skipped`.
 */
#include "testing.h"
#include <sys/syscall.h>
#include <time.h>

enum { STRETCHES = 10, ROUNDS = 200, NAP_US = 50000 };

static long unseen(long call, long first, long second) {
    __asm__ volatile(UNSEEN : "+a"(call) : "D"(first), "S"(second) : "rcx", "r11", "memory");
    return call;
}

static int exists(const char *name) { return unseen(SYS_access, (long)name, F_OK) == 0; }

static long microseconds(void) {
    struct timespec now;
    unseen(SYS_clock_gettime, CLOCK_MONOTONIC, (long)&now);
    return now.tv_sec * 1000000 + now.tv_nsec / 1000;
}

static void await(const char *name) {
    while (!exists(name)) unseen(SYS_nanosleep, (long)&(struct timespec){.tv_nsec = 2000000}, 0);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    uint64_t digest = rank;
    for (int stretch = 1, is_there; stretch <= STRETCHES; stretch++) {
        MPI_Iprobe(MPI_ANY_SOURCE, 1, MPI_COMM_WORLD, &is_there, MPI_STATUS_IGNORE);
        long before = microseconds();
        usleep(NAP_US);
        if (microseconds() - before < NAP_US) unseen(SYS_mkdir, (long)"skipped", 0700);
        for (int round = 0; round < ROUNDS; round++) digest = pass_round(digest);
        char pass[16];
        sprintf(pass, "pass%d", stretch);
        if (exists("gated")) await(pass);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) printf("done\n"), fflush(stdout), await("stop");
    MPI_Allreduce(MPI_IN_PLACE, &digest, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("%016" PRIx64 "\n", digest);
    MPI_Finalize();
}
