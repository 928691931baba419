/* Times an operation at each size from 8 B to 4 MiB. Rank 0 prints `SIZE bytes microseconds` for each.
 *
 * The program takes -s for the number of operations at the smallest size, and -b for the largest size in bytes.
 * With -p each rank has a core of its own. Any numbers after the options are timed in place of the usual sizes.
 */
#pragma once
#include "state.h"
#include "stopwatch.h"
#include <unistd.h>

/* Over TCP, this many bytes take about as long as an empty message, so each size gets about the same time. */
enum { MOST_MIB = 4, BYTES_PER_LATENCY = 32 << 10, FEWEST_REPEATS = 10, MOST_SIZES = 32 };

void take_own_core(int rank);

/* It returns the words that it received. */
typedef const uint64_t *operation(struct state *state, int words, int rank);

/* One call of `operate` counts as `parts` operations. */
static inline int time_each_size(int argc, char **argv, const char *name, operation *operate, int parts) {
    int sizes[MOST_SIZES + 1] = {8, 64, 1 << 10, 8 << 10, 64 << 10, 256 << 10, 1 << 20, MOST_MIB << 20};
    long most_repeats = 1000, largest = MOST_MIB << 20;
    int rank;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    for (int option; (option = getopt(argc, argv, "s:b:p")) != -1;) {
        switch (option) {
        case 's': most_repeats = atol(optarg); break;
        case 'b': largest = atol(optarg); break;
        case 'p': take_own_core(rank); break;
        default: MPI_Abort(MPI_COMM_WORLD, 2);
        }
    }
    for (int n = 0, word = optind; word < argc && n < MOST_SIZES; word++)
        if (atoi(argv[word]) > 0) sizes[n++] = atoi(argv[word]), sizes[n] = 0;
    struct state state = state_of(MOST_MIB);
    seed(&state, rank);
    /* The ranks connect, and spread over the cores. */
    for (int turn = 0; turn < 1000; turn++) reduce(&state);
    for (int turn = 0; turn < 200; turn++) operate(&state, 512, rank), usleep(2500);
    for (size_t n = 0; sizes[n] > 0 && sizes[n] <= largest; n++) {
        int words = sizes[n] / 8;
        long repeats = FEWEST_REPEATS + most_repeats * BYTES_PER_LATENCY / (BYTES_PER_LATENCY + sizes[n]);
        const uint64_t *received = NULL;
        double start = 0;
        /* The turns before 0 warm the buffers. */
        for (long turn = -repeats / 10; turn < repeats; turn++) {
            if (turn == 0) start = stopwatch_seconds();
            received = operate(&state, words, rank);
        }
        if (rank == 0) printf("SIZE %d %.3f\n", sizes[n], (stopwatch_seconds() - start) / repeats / parts * 1e6);
        state.digest = mix(state.digest + unpack(received, words, rank));
    }
    print_result(&state, name, rank);
    return MPI_Finalize();
}
