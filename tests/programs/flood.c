/* Sends far more than a sender log may hold, and checks every byte. The shape is one of:
 *
 *   ring        every rank sends to the next, and receives as much
 *   slow        rank 0 sends to the last rank, which dawdles and never answers
 *   computing   likewise, but the last rank twice goes for seconds without calling MPI
 */
#include "testing.h"

enum { BYTES = 64 << 10, MESSAGES_PER_MIB = (1 << 20) / BYTES };

static unsigned char outgoing[BYTES], incoming[BYTES];

static void compute(void) {
    static volatile uint64_t digest;
    for (long i = 0; i < 1000000000; i++) digest = mix(digest, i);
}

static void check(int from, long number) {
    REQUIRE(is_filled(incoming, BYTES, mix(from, number)), "message %ld from rank %d is wrong", number, from);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 2, "ring|slow|computing MIB");
    const char *shape = argv[1];
    Length length = length_of(argv[2], MESSAGES_PER_MIB);

    for (long number = 0; has_more(&length, number); number++) {
        if (!strcmp(shape, "ring")) {
            fill(outgoing, BYTES, mix(rank, number));
            MPI_Sendrecv(outgoing, BYTES, MPI_BYTE, along(1), 0, incoming, BYTES, MPI_BYTE, along(-1), 0,
                         MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            check(along(-1), number);
        } else if (rank == 0) {
            fill(outgoing, BYTES, mix(rank, number));
            MPI_Send(outgoing, BYTES, MPI_BYTE, size - 1, 0, MPI_COMM_WORLD);
        } else if (rank == size - 1) {
            if (!strcmp(shape, "slow")) usleep(500);
            else if (number == 0 || number == length.least / 2) compute();
            MPI_Recv(incoming, BYTES, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
            check(0, number);
        }
        report_progress(number + 1, length.least);
    }
    return pass("flood");
}
