/* What halo.c prints on any number of ranks, computed by one thread with no MPI.
 *
 *     sequential -n 4096 -s 20000 -w 200 -m 32
 *
 * The other options are halo.c's. A cell is stored only if the cursor comes round to it again, so a run in which
 * steps * work is less than the cells of a rank needs next to no memory, whatever the state of the ranks adds up to.
 */
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { NEIGHBOURS = 8 };

struct rank {
    uint64_t seed, digest;
    /* What its writes have added to the weighted sum of its cells. */
    uint64_t change;
    /* The cells that are stored, and those at the cursor that it sends. */
    uint64_t *kept, *edge;
};

static size_t cells, kept;

static uint64_t mix(uint64_t x) {
    x = (x ^ x >> 31) * 0x9e3779b97f4a7c15u;
    return (x ^ x >> 29) + 1;
}

static uint64_t cell(const struct rank *rank, size_t i) { return i < kept ? rank->kept[i] : mix(rank->seed + i); }

static void compute(struct rank *rank, size_t cursor, long work) {
    for (long i = 0; i < work; i++) {
        uint64_t old = cell(rank, cursor);
        rank->digest = mix(old + rank->digest);
        rank->change += (rank->digest - old) * (2 * cursor + 1);
        if (cursor < kept) rank->kept[cursor] = rank->digest;
        if (++cursor == cells) cursor = 0;
    }
}

int main(int argc, char **argv) {
    long size = 1, columns = 0, steps = 20000, bytes = 944, fields = 1, work = 0, mib = 1, reduce = 100;
    for (int option; (option = getopt(argc, argv, "n:c:s:b:f:w:m:r:p:a")) != -1;) {
        switch (option) {
        case 'n': size = atol(optarg); break;
        case 'c': columns = atol(optarg); break;
        case 's': steps = atol(optarg); break;
        case 'b': bytes = atol(optarg); break;
        case 'f': fields = atol(optarg); break;
        case 'w': work = atol(optarg); break;
        case 'm': mib = atol(optarg); break;
        case 'r': reduce = atol(optarg); break;
        case 'p':
        case 'a': break;
        default: fputs("usage: sequential -n ranks [-c columns of the grid] [options of halo]\n", stderr); return 2;
        }
    }
    /* As MPI_Dims_create: the squarest grid, with no more columns than rows. */
    if (!columns)
        for (long divisor = 1; divisor * divisor <= size; divisor++)
            if (size % divisor == 0) columns = divisor;
    long rows = size / columns, words = bytes / 8, messages = NEIGHBOURS * fields, span = messages + words;
    cells = (size_t)mib << 17;
    size_t reach = steps * work + span;
    kept = reach <= cells ? 0 : reach - cells < cells ? reach - cells : cells;

    struct rank *ranks = calloc(size, sizeof *ranks);
    uint64_t *received = calloc(size, 8);
    for (long r = 0; r < size; r++) {
        ranks[r] = (struct rank){mix(r), mix(r), 0, malloc(kept * 8), malloc(span * 8)};
        for (size_t i = 0; i < kept; i++) ranks[r].kept[i] = mix(ranks[r].seed + i);
    }

    for (long step = 0; step < steps; step++) {
        size_t cursor = step * work % cells;
        for (long r = 0; r < size; r++)
            for (long i = 0; i < span; i++)
                ranks[r].edge[i] = cell(&ranks[r], cursor + i < cells ? cursor + i : (cursor + i) % cells);
        for (long r = 0; r < size; r++) {
            uint64_t sum = 0;
            for (long m = 0; m < messages; m++) {
                /* The nine cells of a 3 by 3 block in order, without the middle one. */
                long d = m % NEIGHBOURS, place = d + (d >= 4);
                long row = (r / columns + place / 3 - 1 + rows) % rows, column = (r + place % 3 - 1 + columns) % columns;
                const struct rank *sender = &ranks[row * columns + column];
                const uint64_t *edge = sender->edge + m - d + (7 - d);
                for (long i = 0; i < words; i++) sum += (sender->digest ^ edge[i]) * (2 * (m * words + i) + 1);
            }
            received[r] = sum;
        }
        uint64_t all = 0;
        for (long r = 0; r < size; r++) {
            ranks[r].digest = mix(ranks[r].digest + received[r]);
            compute(&ranks[r], cursor, work);
            all ^= ranks[r].digest;
        }
        for (long r = 0; r < size && reduce && step % reduce == reduce - 1; r++)
            ranks[r].digest = mix(ranks[r].digest + all);
    }

    uint64_t result = 0;
    for (long r = 0; r < size; r++) {
        uint64_t sum = ranks[r].digest + ranks[r].change;
        for (size_t i = 0; i < cells; i++) sum += mix(ranks[r].seed + i) * (2 * i + 1);
        result ^= sum;
    }
    printf("RESULT halo %016" PRIx64 "\n", result);
    return 0;
}
