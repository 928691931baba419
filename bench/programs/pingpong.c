/* The mean time one way between two ranks, by size, as half of a round trip. sizes.h gives the options.
 *
 * It sends as NetPIPE does, but it has an answer to check, and its clock is one that no MPI library can touch.
 */
#include "sizes.h"

static const uint64_t *round_trip(struct state *state, int words, int rank) {
    for (int sender = 0; sender < 2; sender++) {
        if (rank == sender) {
            state->cell[0] = mix(state->cell[0] + state->cell[words - 1]);
            MPI_Send(state->cell, words, MPI_UINT64_T, !rank, 0, MPI_COMM_WORLD);
        } else {
            MPI_Recv(state->cell, words, MPI_UINT64_T, !rank, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        }
    }
    return state->cell;
}

int main(int argc, char **argv) {
    return time_each_size(argc, argv, "pingpong", round_trip, 2);
}
