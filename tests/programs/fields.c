/* A model of STATE MiB, until there is a file `stop`. Its fields compress to about two fifths, as real ones do, and all of them keep changing.
   Each step sends 256 KiB round a ring, and checks one field and writes it anew. */
#include "testing.h"

enum { FIELD = 1 << 17, HALO = 256 << 10 };

static uint64_t cell(uint64_t seed, long at) { return 0x402e000000000000 + ((uint64_t)at >> 10 << 24) + (mix(seed, at) >> 40); }

static void check(const uint64_t *field, uint64_t seed) {
    for (long at = 0; at < FIELD; at++) REQUIRE(field[at] == cell(seed, at), "a field is wrong at %ld", at);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "STATE");
    long count = atol(argv[1]);
    uint64_t (*fields)[FIELD] = malloc(count * sizeof *fields), *seeds = calloc(count, 8), digest = rank;
    unsigned char *halo = malloc(HALO);
    for (long step = 0; step < count || !is_told("stop"); step++) {
        long turn = step % count;
        if (step >= count) {
            fill(halo, HALO, mix(rank, step));
            MPI_Sendrecv_replace(halo, HALO, MPI_BYTE, along(1), 1, along(-1), 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            REQUIRE(is_filled(halo, HALO, mix(along(-1), step)), "a halo is wrong in step %ld", step);
            check(fields[turn], seeds[turn]);
            usleep(15000);
        }
        seeds[turn] = digest = pass_round(digest);
        for (long at = 0; at < FIELD; at++) fields[turn][at] = cell(digest, at);
        if (rank == 0 && step % 10 == 0) printf("step %ld\n", step), fflush(stdout);
    }
    for (long turn = 0; turn < count; turn++) check(fields[turn], seeds[turn]);
    return pass("fields");
}
