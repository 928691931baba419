/* A rank's pauses for checkpoints, beside a bare copy of the same memory.
 *
 *     regrow run -n 5 --machines 5 --checkpoint-every 5s -- ./pause [MiB of state] [seconds]
 *
 * All ranks copy their state at once, as they do when they are captured. Then they call MPI once a millisecond, with
 * nothing to wait for, and any call that takes half of that copy's time is a pause. Each rank prints
 *
 *     PAUSE rank=0 memcpy_ms=41.2 pauses_ms=44.0,42.9,43.1
 *
 * Times come from the processor's counter, which no replay can repeat, so this is for runs without failures.
 */
#include "cycles.h"
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { COPIES = 3, MOST_PAUSES = 100 };

static double milliseconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

/* The mean of a few, into memory that has its pages already. */
static uint64_t ticks_to_copy(const char *state, size_t bytes) {
    char *copy = memset(malloc(bytes), 2, bytes);
    uint64_t ticks = 0;
    for (int i = 0; i < COPIES; i++) {
        __asm__ volatile("" ::"r"(copy) : "memory");
        MPI_Barrier(MPI_COMM_WORLD);
        uint64_t before = real_cycles();
        memcpy(copy, state, bytes);
        __asm__ volatile("" ::"r"(copy) : "memory");
        ticks += real_cycles() - before;
    }
    free(copy);
    return ticks / COPIES;
}

int main(int argc, char **argv) {
    int rank, found, count = 0;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    size_t bytes = (size_t)(argc > 1 ? atol(argv[1]) : 256) << 20;
    long calls = 1000 * (argc > 2 ? atol(argv[2]) : 16);
    double first_ms = milliseconds();
    uint64_t first = real_cycles(), pauses[MOST_PAUSES];

    char *state = memset(malloc(bytes), 1, bytes);
    uint64_t bare = ticks_to_copy(state, bytes);
    for (long call = 0; call < calls && count < MOST_PAUSES; call++) {
        usleep(1000);
        uint64_t before = real_cycles();
        MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &found, MPI_STATUS_IGNORE);
        uint64_t ticks = real_cycles() - before;
        if (ticks > bare / 2) pauses[count++] = ticks;
    }

    double tick_ms = (milliseconds() - first_ms) / (real_cycles() - first);
    printf("PAUSE rank=%d memcpy_ms=%.1f pauses_ms=", rank, bare * tick_ms);
    for (int i = 0; i < count; i++) printf("%s%.1f", i ? "," : "", pauses[i] * tick_ms);
    puts("");
    free(state);
    MPI_Finalize();
    return 0;
}
