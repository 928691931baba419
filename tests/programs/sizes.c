/* Sends messages of every size from nothing up to LARGEST_MIB, between pairs of distant ranks. */
#include "testing.h"

static unsigned char *outgoing, *incoming;
static int partner;

static void receive(size_t bytes, uint64_t seed) {
    MPI_Status status;
    int count;
    incoming[bytes] = 0x5a;
    MPI_Recv(incoming, bytes + 1, MPI_BYTE, partner, 0, MPI_COMM_WORLD, &status);
    MPI_Get_count(&status, MPI_BYTE, &count);
    REQUIRE((size_t)count == bytes, "%zu bytes were sent, but %d arrived", bytes, count);
    REQUIRE(is_filled(incoming, bytes, mix(partner, seed)) && incoming[bytes] == 0x5a,
            "a message of %zu bytes was damaged", bytes);
}

static void there_and_back(size_t bytes, uint64_t seed) {
    fill(outgoing, bytes, mix(rank, seed));
    if (rank < partner) MPI_Send(outgoing, bytes, MPI_BYTE, partner, 0, MPI_COMM_WORLD);
    receive(bytes, seed);
    if (rank > partner) MPI_Ssend(outgoing, bytes, MPI_BYTE, partner, 0, MPI_COMM_WORLD);
}

/* No receive is posted until a later message has come through, behind the one that waits. */
static void both_ways_at_once(size_t bytes, uint64_t seed) {
    MPI_Request send;
    fill(outgoing, bytes, mix(rank, seed));
    MPI_Isend(outgoing, bytes, MPI_BYTE, partner, 0, MPI_COMM_WORLD, &send);
    MPI_Sendrecv(NULL, 0, MPI_BYTE, partner, 1, NULL, 0, MPI_BYTE, partner, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    receive(bytes, seed);
    MPI_Wait(&send, MPI_STATUS_IGNORE);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 2, "LARGEST_MIB ROUNDS");
    REQUIRE(size % 2 == 0, "the number of ranks must be even");
    size_t largest = (size_t)atol(argv[1]) << 20;
    Length length = length_of(argv[2], 1);
    outgoing = malloc(largest + 2);
    incoming = malloc(largest + 2);
    partner = along(size / 2);

    for (long round = 1; has_more(&length, round - 1); round++) {
        /* Buffers and frames come in powers of two, so the edges lie there and one byte to each side. */
        for (size_t power = 1; power <= largest; power *= 2) {
            size_t bytes = power - 1 + (round - 1) % 3;
            there_and_back(bytes, mix(round, power));
            both_ways_at_once(bytes, mix(power, round + largest));
        }
        report_progress(round, length.least);
    }
    return pass("sizes");
}
