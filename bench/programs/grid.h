/* The yardstick's traffic: one message of 944 bytes to and from each of eight neighbours on a periodic grid. */
#pragma once
#include "state.h"

enum { NEIGHBOURS = 8, WORDS = 944 / 8, STEPS_PER_REDUCTION = 100 };

enum completion { WAITALL, WAITANY, WAITSOME, TESTALL, TESTANY, TESTSOME, COMPLETIONS };

struct grid {
    int neighbour[NEIGHBOURS];
    uint64_t in[NEIGHBOURS][WORDS], out[NEIGHBOURS][WORDS];
};

static inline void find_neighbours(struct grid *grid, int rank, int size) {
    int dims[2] = {0, 0}, n = 0;
    MPI_Dims_create(size, 2, dims);
    for (int dy = -1; dy <= 1; dy++)
        for (int dx = -1; dx <= 1; dx++)
            if (dx || dy)
                grid->neighbour[n++] = (rank / dims[1] + dy + dims[0]) % dims[0] * dims[1] +
                                       (rank % dims[1] + dx + dims[1]) % dims[1];
}

/* Each message is unpacked as soon as `completion` reports it. Returns their sum. */
static inline uint64_t exchange(struct grid *grid, const struct state *state, enum completion completion) {
    MPI_Request receives[NEIGHBOURS], sends[NEIGHBOURS];
    MPI_Status statuses[NEIGHBOURS];
    /* Direction d is the opposite of 7 - d. */
    for (int d = 0; d < NEIGHBOURS; d++)
        MPI_Irecv(grid->in[d], WORDS, MPI_UINT64_T, grid->neighbour[d], 7 - d, MPI_COMM_WORLD, &receives[d]);
    for (int d = 0; d < NEIGHBOURS; d++) {
        pack(state, grid->out[d], WORDS, d);
        MPI_Isend(grid->out[d], WORDS, MPI_UINT64_T, grid->neighbour[d], d, MPI_COMM_WORLD, &sends[d]);
    }
    uint64_t received = 0;
    for (int done = 0, count; done < NEIGHBOURS; done += count) {
        int arrived[NEIGHBOURS] = {0, 1, 2, 3, 4, 5, 6, 7};
        switch (completion) {
        case WAITALL: MPI_Waitall(count = NEIGHBOURS, receives, statuses); break;
        case WAITANY: count = 1, MPI_Waitany(NEIGHBOURS, receives, arrived, statuses); break;
        case TESTALL:
            MPI_Testall(NEIGHBOURS, receives, &count, statuses);
            count = count ? NEIGHBOURS : 0;
            break;
        case TESTANY: MPI_Testany(NEIGHBOURS, receives, arrived, &count, statuses); break;
        case TESTSOME: MPI_Testsome(NEIGHBOURS, receives, &count, arrived, statuses); break;
        default: MPI_Waitsome(NEIGHBOURS, receives, &count, arrived, statuses);
        }
        for (int i = 0; i < count; i++) received += unpack(grid->in[arrived[i]], WORDS, arrived[i] * WORDS);
    }
    MPI_Waitall(NEIGHBOURS, sends, statuses);
    return received;
}
