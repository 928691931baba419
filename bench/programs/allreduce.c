/* The mean time of MPI_Allreduce, by size, when one follows another. Prints `SIZE bytes microseconds` for each. */
#include "state.h"
#include <time.h>

enum { MOST_WORDS = 1 << 17, MOST_REPEATS = 1000, WORDS_PER_SIZE = 1 << 22 };

static double seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
    static const int sizes[] = {8, 64, 1 << 10, 8 << 10, 64 << 10, 256 << 10, 1 << 20};
    static uint64_t sums[MOST_WORDS];
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    struct state state = state_of(1);
    seed(&state, rank);
    /* The ranks connect, and spread over the cores. */
    for (int turn = 0; turn < MOST_REPEATS; turn++) reduce(&state);
    for (size_t n = 0; n < sizeof sizes / sizeof *sizes; n++) {
        int words = sizes[n] / 8, repeats = WORDS_PER_SIZE / words < MOST_REPEATS ? WORDS_PER_SIZE / words : MOST_REPEATS;
        double start = 0;
        /* The turns before 0 warm the buffers. */
        for (int turn = -repeats / 10; turn < repeats; turn++) {
            if (turn == 0) start = seconds();
            MPI_Allreduce(state.cell, sums, words, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
            state.cell[0] = mix(sums[0] + sums[words - 1] + rank);
        }
        if (rank == 0) printf("SIZE %d %.2f\n", sizes[n], (seconds() - start) / repeats * 1e6);
        state.digest += unpack(sums, words, rank);
    }
    print_result(&state, "allreduce", rank);
    MPI_Finalize();
}
