/* What the loads share: a chaotic field, and messages and lines that carry their sender's history. */
#include "record.h"
#include <mpi.h>

enum { HALO, PROMPT, LATE, SYNCHRONOUS, BULK, TAGS };
enum { CELLS = 4096, HEAD = 4, SMALL = 512, BATCH = 4, MOST_RANKS = 4096 };
#define WORLD MPI_COMM_WORLD

static int ranks;
static double field[CELLS];
static uint64_t sent[MOST_RANKS][TAGS];
static uint64_t small[BATCH][SMALL];

static uint64_t digest(const void *data, size_t words) {
    uint64_t hash = 0, word;
    for (size_t i = 0; i < words; i++) {
        memcpy(&word, (const char *)data + 8 * i, 8);
        hash = mix(hash, word);
    }
    return hash;
}

/* A payload is: sequence number, the sender's event number and history, a value, then filler. */
static void compose(uint64_t *payload, int words, int to, int tag, double value) {
    payload[0] = sent[to][tag]++;
    payload[1] = events;
    payload[2] = history;
    memcpy(&payload[3], &value, 8);
    for (int i = HEAD; i < words; i++) payload[i] = mix(history, i);
    record("send %d %d %lu %lx", to, tag, payload[0], digest(payload, words));
}

static inline void post(uint64_t *payload, int words, int to, int tag, double value) {
    compose(payload, words, to, tag, value);
    (tag == SYNCHRONOUS ? MPI_Ssend : MPI_Send)(payload, words, MPI_UINT64_T, to, tag, WORLD);
}

static void got(const uint64_t *payload, const MPI_Status *status) {
    int words;
    MPI_Get_count(status, MPI_UINT64_T, &words);
    record("recv %d %d %lu %lx %lu %lx", status->MPI_SOURCE, status->MPI_TAG, payload[0], digest(payload, words),
           payload[1], payload[2]);
}

static void receive(uint64_t *payload, int words, int from, int tag) {
    MPI_Status status;
    MPI_Recv(payload, words, MPI_UINT64_T, from, tag, WORLD, &status);
    got(payload, &status);
}

static void relax(int cells) {
    for (int i = 1; i < cells - 1; i++) {
        double mean = (field[i - 1] + 2 * field[i] + field[i + 1]) / 4;
        field[i] = 3.9 * mean * (1 - mean); /* chaotic, so that one wrong bit spreads */
    }
}

static void say(void) {
    record("print");
    printf("line %d %lu %lx\n", rank, events, history);
    fflush(stdout);
}

/* The step at which FOLDER/name was first seen is kept in a link, so that replay sees it there too. */
static int told(const char *name, long step) {
    char path[4096], text[32] = {0};
    if (!signalled(name)) return 0;
    snprintf(path, sizeof path, "%s/%s-step", folder, name);
    snprintf(text, sizeof text, "%020ld", step);
    raw(SYS_symlinkat, (long)text, AT_FDCWD, (long)path, 0);
    raw(SYS_readlinkat, AT_FDCWD, (long)path, (long)text, sizeof text - 1);
    return step >= atol(text);
}
