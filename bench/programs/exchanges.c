/* The mean time of one kind of exchange, by size. Its name comes first, and sizes.h gives the options.
 *
 *     halo        a message to and from each of four neighbours in a ring
 *     strided     the same, of every other block of 16 words, by a derived datatype
 *     broadcast   from each rank in turn
 *     gather      to each rank in turn
 *     allgather   the size is that of each block
 *     alltoall    likewise
 */
#include "sizes.h"
#include <string.h>

enum { NEIGHBOURS = 4, BLOCK = 16 };

static uint64_t *out, *in;
static int ranks, root;

static const uint64_t *swap(struct state *state, int count, MPI_Datatype type, size_t extent, int rank) {
    static const int steps[NEIGHBOURS] = {1, -1, 5, -5};
    MPI_Request requests[2 * NEIGHBOURS];
    MPI_Status statuses[2 * NEIGHBOURS];
    for (int n = 0; n < NEIGHBOURS; n++)
        MPI_Irecv(in + n * extent, count, type, (rank + 5 * ranks - steps[n]) % ranks, n, MPI_COMM_WORLD, &requests[n]);
    for (int n = 0; n < NEIGHBOURS; n++) {
        out[n * extent] = state->digest;
        MPI_Isend(out + n * extent, count, type, (rank + 5 * ranks + steps[n]) % ranks, n, MPI_COMM_WORLD, &requests[NEIGHBOURS + n]);
    }
    MPI_Waitall(2 * NEIGHBOURS, requests, statuses);
    for (int n = 0; n < NEIGHBOURS; n++) state->digest = mix(state->digest + in[n * extent]);
    return in;
}

static const uint64_t *halo(struct state *state, int words, int rank) {
    return swap(state, words, MPI_UINT64_T, words, rank);
}

static const uint64_t *strided(struct state *state, int words, int rank) {
    static MPI_Datatype type;
    static int words_of_type;
    if (words != words_of_type) {
        int block = words < BLOCK ? 1 : BLOCK;
        MPI_Type_vector(words / block, block, 2 * block, MPI_UINT64_T, &type);
        MPI_Type_commit(&type);
        words_of_type = words;
    }
    return swap(state, 1, type, 2 * words, rank);
}

static const uint64_t *broadcast(struct state *state, int words, int rank) {
    out[0] = state->digest;
    MPI_Bcast(out, words, MPI_UINT64_T, root++ % ranks, MPI_COMM_WORLD);
    state->digest = mix(state->digest + out[0] + out[words - 1]);
    return out;
}

static const uint64_t *gather(struct state *state, int words, int rank) {
    out[0] = state->digest;
    MPI_Gather(out, words, MPI_UINT64_T, in, words, MPI_UINT64_T, root++ % ranks, MPI_COMM_WORLD);
    state->digest = mix(state->digest + in[0] + in[(size_t)ranks * words - 1]);
    return in;
}

static const uint64_t *allgather(struct state *state, int words, int rank) {
    out[0] = state->digest;
    MPI_Allgather(out, words, MPI_UINT64_T, in, words, MPI_UINT64_T, MPI_COMM_WORLD);
    state->digest = mix(state->digest + in[0] + in[(size_t)ranks * words - 1]);
    return in;
}

static const uint64_t *alltoall(struct state *state, int words, int rank) {
    out[0] = state->digest;
    MPI_Alltoall(out, words, MPI_UINT64_T, in, words, MPI_UINT64_T, MPI_COMM_WORLD);
    state->digest = mix(state->digest + in[0] + in[(size_t)ranks * words - 1]);
    return in;
}

static const struct kind {
    const char *name;
    operation *operate;
    /* How many messages its buffers hold, or 0 for one for each rank. */
    int sent, received;
} kinds[] = {
    {"halo", halo, NEIGHBOURS, NEIGHBOURS},
    {"strided", strided, 2 * NEIGHBOURS, 2 * NEIGHBOURS},
    {"broadcast", broadcast, 1, 1},
    {"gather", gather, 1, 0},
    {"allgather", allgather, 1, 0},
    {"alltoall", alltoall, 0, 0},
}, *kind;

/* The buffers follow the size, since every checkpoint has to copy them. */
static const uint64_t *with_buffers(struct state *state, int words, int rank) {
    static int words_of_buffers;
    if (words != words_of_buffers) {
        MPI_Comm_size(MPI_COMM_WORLD, &ranks);
        size_t sent = (size_t)words * (kind->sent ?: ranks);
        free(out), free(in);
        out = malloc(sent * sizeof *out), in = calloc((size_t)words * (kind->received ?: ranks), sizeof *in);
        for (size_t i = 0; i < sent; i++) out[i] = mix(mix(rank) + i);
        words_of_buffers = words;
    }
    return kind->operate(state, words, rank);
}

int main(int argc, char **argv) {
    for (kind = kinds; argc > 1 && kind < kinds + sizeof kinds / sizeof *kinds; kind++)
        if (!strcmp(argv[1], kind->name)) return time_each_size(argc, argv, kind->name, with_buffers, 1);
    fputs("The first argument must be halo, strided, broadcast, gather, allgather or alltoall.\n", stderr);
    return 2;
}
