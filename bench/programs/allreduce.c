/* The mean time of MPI_Allreduce, by size, when one follows another. sizes.h gives the options. */
#include "sizes.h"

static const uint64_t *allreduce(struct state *state, int words, int rank) {
    static uint64_t sums[MOST_MIB << 17];
    MPI_Allreduce(state->cell, sums, words, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    state->cell[0] = mix(sums[0] + sums[words - 1] + rank);
    return sums;
}

int main(int argc, char **argv) {
    return time_each_size(argc, argv, "allreduce", allreduce, 1);
}
