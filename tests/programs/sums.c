/* Floating-point collectives of every algorithm, whose bits all go into one digest. Every few rounds use a new
 * communicator, so a rank that has moved lays out collectives with ranks that have not. */
#include "testing.h"

enum { MOST = 60000 };
static double own[MOST], result[MOST];

static uint64_t absorb(uint64_t digest, int count) {
    for (int i = 0; i < count; i++) digest = mix(digest, bits_of(result[i]));
    return digest;
}

static uint64_t collectives(uint64_t digest, MPI_Comm comm, int count, int root) {
    for (int i = 0; i < count; i++) own[i] = (double)(int)mix(digest, i) / (1 + mix(i, rank) % 100000);
    MPI_Allreduce(own, result, count, MPI_DOUBLE, MPI_SUM, comm);
    digest = absorb(digest, count);
    MPI_Reduce_scatter_block(own, result, count / size, MPI_DOUBLE, MPI_SUM, comm);
    digest = absorb(digest, count / size);
    MPI_Reduce(own + 1, result, count - 1, MPI_DOUBLE, MPI_SUM, root, comm);
    MPI_Bcast(result, count - 1, MPI_DOUBLE, root, comm);
    MPI_Barrier(comm);
    return absorb(digest, count - 1);
}

int main(int argc, char **argv) {
    static const int counts[] = {2, 100, 500, 3000, MOST};
    start(&argc, &argv, 1, "ROUNDS");
    Length length = length_of(argv[1], 1);
    uint64_t digest = rank;
    for (long round = 0; has_more(&length, round); round++) {
        MPI_Comm comm = MPI_COMM_WORLD;
        if (round % 3 == 0) MPI_Comm_dup(MPI_COMM_WORLD, &comm);
        digest = collectives(digest, comm, counts[round % 5], round % size);
        if (comm != MPI_COMM_WORLD) MPI_Comm_free(&comm);
    }
    MPI_Allreduce(MPI_IN_PLACE, &digest, 1, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    if (rank == 0) printf("RESULT %016" PRIx64 "\n", digest);
    return MPI_Finalize();
}
