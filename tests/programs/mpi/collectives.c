/* The collectives that move data, at lengths on both sides of each change of algorithm. */
#include "check.h"

/* Word `i` of what `from` has for `to`. */
static int word(int from, int to, int i) { return (int)mix(mix(from, to), i); }

/* Every other int, so that data has to be packed and unpacked. */
static MPI_Datatype spaced;

static void broadcast(int length, int root, MPI_Datatype datatype) {
    int step = datatype == spaced ? 2 : 1, *data = ints(length * step);
    for (int i = 0; rank == root && i < length; i++) data[i * step] = word(root, 0, i);
    MPI_Bcast(data, length, datatype, root, WORLD);
    for (int i = 0; i < length * step; i++) CHECK(data[i] == (i % step ? 0 : word(root, 0, i / step)));
    free(data);
}

static void even_blocks(int length, int root) {
    int *own = ints(length), *all = ints(2 * length * size), *turned = ints(length * size);
    for (int i = 0; i < length; i++) own[i] = word(rank, 0, i);
    MPI_Gather(own, length, MPI_INT, rank == root ? all : NULL, length,
               rank == root ? spaced : MPI_DATATYPE_NULL, root, WORLD);
    for (int i = 0; rank == root && i < length * size; i++) CHECK(all[2 * i] == word(i / length, 0, i % length));

    memset(own, 0, length * sizeof *own);
    MPI_Scatter(all, length, spaced, own, length, MPI_INT, root, WORLD);
    for (int i = 0; i < length; i++) CHECK(own[i] == word(rank, 0, i));

    MPI_Allgather(own, length, MPI_INT, all, length, spaced, WORLD);
    for (int i = 0; i < length * size; i++) CHECK(all[2 * i] == word(i / length, 0, i % length));
    memcpy(turned + rank * length, own, length * sizeof *own);
    MPI_Allgather(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, turned, length, MPI_INT, WORLD);
    for (int i = 0; i < length * size; i++) CHECK(turned[i] == all[2 * i]);

    for (int i = 0; i < length * size; i++) all[2 * i] = word(rank, i / length, i % length);
    MPI_Alltoall(all, length, spaced, turned, length, MPI_INT, WORLD);
    for (int i = 0; i < length * size; i++) CHECK(turned[i] == word(i / length, rank, i % length));
    MPI_Alltoall(MPI_IN_PLACE, 0, MPI_DATATYPE_NULL, turned, length, MPI_INT, WORLD);
    for (int i = 0; i < length * size; i++) CHECK(turned[i] == all[2 * i]);
    free(own), free(all), free(turned);
}

/* Blocks of 0, 1 and 2 times `unit` words, stored in the reverse of rank order. */
static void uneven_blocks(int unit, int root) {
    int *counts = ints(size), *places = ints(size), *own = ints(2 * unit), *all = ints(2 * unit * size);
    for (int r = 0; r < size; r++) counts[r] = (r + 1) % 3 * unit, places[r] = (size - 1 - r) * 2 * unit;
    for (int i = 0; i < counts[rank]; i++) all[places[rank] + i] = own[i] = word(rank, 1, i);

    MPI_Gatherv(rank == root ? MPI_IN_PLACE : own, counts[rank], MPI_INT, all, counts, places, MPI_INT, root, WORLD);
    for (int r = 0; rank == root && r < size; r++)
        for (int i = 0; i < counts[r]; i++) CHECK(all[places[r] + i]++ == word(r, 1, i));
    MPI_Scatterv(all, counts, places, MPI_INT, own, counts[rank], MPI_INT, root, WORLD);
    for (int i = 0; i < counts[rank]; i++) CHECK(own[i]++ == word(rank, 1, i) + 1);
    MPI_Allgatherv(own, counts[rank], MPI_INT, all, counts, places, MPI_INT, WORLD);
    for (int r = 0; r < size; r++)
        for (int i = 0; i < counts[r]; i++) CHECK(all[places[r] + i] == word(r, 1, i) + 2);
    free(counts), free(places), free(own), free(all);
}

static void uneven_all_to_all(int unit) {
    int *sent = ints(size), *received = ints(size), *places = ints(size), *bytes = ints(size);
    int *out = ints(2 * unit * size), *in = ints(2 * unit * size), *back = ints(2 * unit * size);
    MPI_Datatype *types = malloc(size * sizeof *types);
    for (int r = 0; r < size; r++) {
        sent[r] = (2 * rank + r + 1) % 3 * unit, received[r] = (2 * r + rank + 1) % 3 * unit;
        places[r] = r * 2 * unit, bytes[r] = places[r] * sizeof(int), types[r] = MPI_INT;
        for (int i = 0; i < sent[r]; i++) out[places[r] + i] = word(rank, r, i);
    }
    MPI_Alltoallv(out, sent, places, MPI_INT, in, received, places, MPI_INT, WORLD);
    for (int r = 0; r < size; r++)
        for (int i = 0; i < received[r]; i++) CHECK(in[places[r] + i] == word(r, rank, i));
    MPI_Alltoallw(in, received, bytes, types, back, sent, bytes, types, WORLD);
    CHECK(memcmp(out, back, 2 * unit * size * sizeof(int)) == 0);
    free(sent), free(received), free(places), free(bytes), free(out), free(in), free(back), free(types);
}

static void a_root_may_broadcast_a_constant(void) {
    static const int constant[20000] = {[19999] = 7};
    int *copy = ints(LENGTH(constant));
    MPI_Bcast(rank == 0 ? (void *)constant : copy, LENGTH(constant), MPI_INT, 0, WORLD);
    CHECK(rank == 0 || copy[19999] == 7);
}

static void large_count_forms(void) {
    MPI_Count *counts = malloc(size * sizeof *counts);
    MPI_Aint *places = malloc(size * sizeof *places);
    int *all = ints(size);
    for (int r = 0; r < size; r++) counts[r] = 1, places[r] = size - 1 - r;
    MPI_Allgatherv_c(&rank, 1, MPI_INT, all, counts, places, MPI_INT, WORLD);
    for (int r = 0; r < size; r++) CHECK(all[r] == size - 1 - r);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &spaced);
    MPI_Type_commit(&spaced);
    int lengths[] = {0, 1, 64, 65, 200, 257, 16411};
    for (int i = 0; i < LENGTH(lengths); i++) {
        broadcast(lengths[i], along(i - rank), MPI_INT);
        broadcast(lengths[i], size - 1, spaced);
        even_blocks(lengths[i], along(3 * i - rank));
        uneven_blocks(lengths[i], along(-i - rank));
        uneven_all_to_all(lengths[i]);
    }
    if (is_regrow()) a_root_may_broadcast_a_constant();
    large_count_forms();
    return pass("collectives");
}
