/* A rank's state, and the arithmetic that it does each step: both as in the yardstick, ../halo.c. */
#pragma once
#include <inttypes.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

struct state {
    uint64_t *cell, digest;
    size_t cells, cursor;
};

static inline uint64_t mix(uint64_t x) {
    x = (x ^ x >> 31) * 0x9e3779b97f4a7c15u;
    return (x ^ x >> 29) + 1;
}

static inline struct state state_of(long mib) {
    return (struct state){.cell = malloc((size_t)mib << 20), .cells = (size_t)mib << 17};
}

static inline void seed(struct state *state, int rank) {
    for (size_t i = 0; i < state->cells; i++) state->cell[i] = mix(mix(rank) + i);
    state->digest = mix(rank);
}

static inline void pack(const struct state *state, uint64_t *message, int words, int offset) {
    struct state s = *state;
    for (int i = 0; i < words; i++) message[i] = s.digest ^ s.cell[(s.cursor + offset + i) % s.cells];
}

/* What a message adds to the step's sum, in which the order of arrival makes no difference. */
static inline uint64_t unpack(const uint64_t *message, int words, size_t offset) {
    uint64_t sum = 0;
    for (int i = 0; i < words; i++) sum += message[i] * (2 * (offset + i) + 1);
    return sum;
}

static inline void compute(struct state *state, uint64_t received, long work) {
    struct state s = *state;
    s.digest = mix(s.digest + received);
    for (long i = 0; i < work; i++) {
        s.digest = s.cell[s.cursor] = mix(s.cell[s.cursor] + s.digest);
        if (++s.cursor == s.cells) s.cursor = 0;
    }
    *state = s;
}

static inline void reduce(struct state *state) {
    uint64_t all;
    MPI_Allreduce(&state->digest, &all, 1, MPI_UINT64_T, MPI_BXOR, MPI_COMM_WORLD);
    state->digest = mix(state->digest + all);
}

static inline void print_progress(const struct state *state, long step) {
    printf("step %ld %016" PRIx64 "\n", step, state->digest);
    fflush(stdout);
}

static inline void print_result(const struct state *state, const char *name, int rank) {
    uint64_t digest = state->digest, result;
    for (size_t i = 0; i < state->cells; i++) digest += state->cell[i] * (2 * i + 1);
    MPI_Reduce(&digest, &result, 1, MPI_UINT64_T, MPI_BXOR, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("RESULT %s %016" PRIx64 "\n", name, result);
}
