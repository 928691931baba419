/* Messages of up to twice a lane's widest ring, until there is a file `stop`. Either end may be contiguous or scattered,
 * and a receive may be posted before or after the sends. Every byte is checked, and so are the gaps. */
#include "testing.h"

#define WORLD MPI_COMM_WORLD
/* An item of the scattered type has blocks of SHORT and LONG bytes, each with a gap behind it. */
enum { SHORT = 13, LONG = 1000, GAP = 3, ITEM = SHORT + LONG, EXTENT = ITEM + 2 * GAP, MOST = 2200, PEERS = 2 };
enum { TERMS = 300007, SAMPLED = 100 };

static MPI_Datatype plain, scattered;
static unsigned char packed[MOST * ITEM], out[PEERS][MOST * EXTENT], in[PEERS][MOST * EXTENT], expected[MOST * EXTENT];

static uint64_t seed(int from, int peer, long round) { return mix(mix(from, peer), round); }

static void lay_out(unsigned char *memory, MPI_Datatype type, uint64_t contents) {
    int items = contents % MOST;
    fill(type == plain ? memory : packed, items * ITEM, contents);
    for (int item = 0; type == scattered && item < items; item++) {
        memcpy(memory + item * EXTENT, packed + item * ITEM, SHORT);
        memcpy(memory + item * EXTENT + SHORT + GAP, packed + item * ITEM + SHORT, LONG);
    }
}

static void exchange(long round) {
    uint64_t ways = seed(rank, PEERS, round);
    MPI_Datatype sent = ways & 1 ? plain : scattered, received = ways & 2 ? plain : scattered;
    MPI_Request requests[2 * PEERS];
    MPI_Status statuses[2 * PEERS];
    memset(in, 0, sizeof in);
    for (int call = 0; call < 2 * PEERS; call++) {
        int peer = call % PEERS;
        if ((call < PEERS) == !(ways & 4)) {
            MPI_Irecv(in[peer], MOST, received, along(-1 - peer), 0, WORLD, &requests[call]);
        } else {
            lay_out(out[peer], sent, seed(rank, peer, round));
            MPI_Isend(out[peer], seed(rank, peer, round) % MOST, sent, along(1 + peer), 0, WORLD, &requests[call]);
        }
    }
    MPI_Waitall(2 * PEERS, requests, statuses);
    for (int peer = 0; peer < PEERS; peer++) {
        lay_out(memset(expected, 0, sizeof expected), received, seed(along(-1 - peer), peer, round));
        REQUIRE(!memcmp(in[peer], expected, sizeof expected), "message %ld from rank %d is wrong", round, along(-1 - peer));
    }
}

/* A long sum is made in portions. Its bits must be those of a short one. */
static void sum(long round) {
    static double terms[TERMS], all[TERMS], rooted[TERMS], sample[SAMPLED];
    for (int at = 0; at < TERMS; at++) all[at] = terms[at] = 1.0 / (1 + at + 7 * rank + round);
    for (int at = 0; at < SAMPLED; at++) sample[at] = terms[TERMS - 1 - at * (TERMS / SAMPLED)];
    MPI_Allreduce(MPI_IN_PLACE, all, TERMS, MPI_DOUBLE, MPI_SUM, WORLD);
    MPI_Allreduce(MPI_IN_PLACE, sample, SAMPLED, MPI_DOUBLE, MPI_SUM, WORLD);
    MPI_Reduce(terms, rooted, TERMS, MPI_DOUBLE, MPI_SUM, size - 1, WORLD);
    for (int at = 0; at < SAMPLED; at++) REQUIRE(sample[at] == all[TERMS - 1 - at * (TERMS / SAMPLED)], "sum %ld is wrong", round);
    REQUIRE(rank < size - 1 || !memcmp(all, rooted, sizeof all), "sum %ld differs at its root", round);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    MPI_Type_contiguous(ITEM, MPI_BYTE, &plain);
    MPI_Type_indexed(2, (int[]){SHORT, LONG}, (int[]){0, SHORT + GAP}, MPI_BYTE, &scattered);
    MPI_Type_create_resized(scattered, 0, EXTENT, &scattered);
    MPI_Type_commit(&plain), MPI_Type_commit(&scattered);
    for (long round = 0; !is_told("stop"); round++) {
        exchange(round);
        if (round % 8 == 0) sum(round);
        /* This bounds what the logs take of a fast computer's memory. */
        usleep(20000);
    }
    return pass("long messages");
}
