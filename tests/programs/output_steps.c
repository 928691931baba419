/* A model that sends 64 KiB round a ring in each step, until there is a file `stop`. While there is a file `output`,
   each rank also holds a field of FIELD MiB. Rank 0 says when it has taken that, and when it has freed it. */
#include "testing.h"

#define MIB (1L << 20)
#define HALO (64 << 10)

int main(int argc, char **argv) {
    start(&argc, &argv, 2, "STATE FIELD");
    long state_len = atol(argv[1]) * MIB, field_len = atol(argv[2]) * MIB;
    unsigned char *state = malloc(state_len), *field = NULL, *halo = malloc(HALO);
    fill(state, state_len, rank);
    for (long step = 0; !is_told("stop"); step++) {
        for (int turn = 0; turn < 8; turn++) {
            fill(halo, HALO, mix(rank, 8 * step + turn));
            MPI_Sendrecv_replace(halo, HALO, MPI_BYTE, along(1), 1, along(-1), 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            REQUIRE(is_filled(halo, HALO, mix(along(-1), 8 * step + turn)), "a halo is wrong in step %ld", step);
        }
        usleep(20000);
        if (is_told("output") != (field != NULL)) {
            if (field) {
                REQUIRE(is_filled(field, field_len, size + rank), "its field is wrong");
                free(field), field = NULL;
            } else {
                fill(field = malloc(field_len), field_len, size + rank);
            }
            MPI_Barrier(MPI_COMM_WORLD);
            if (rank == 0) puts(field ? "taken" : "freed");
        }
        if (rank == 0 && step % 10 == 0) printf("step %ld\n", step);
        fflush(stdout);
    }
    REQUIRE(is_filled(state, state_len, rank), "its state is wrong");
    return pass("output_steps");
}
