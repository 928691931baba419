/* A load for many ranks: all send to one, all exchange blocks of many sizes, and all print.
 *
 * usage: crowd FOLDER STEPS PAUSE_MICROSECONDS LONG_LINES      (8 ranks or more)
 *
 * With STEPS 0 it runs until FOLDER/finish exists. Each rank prints a short line and LONG_LINES long ones in a step.
 * From when FOLDER/lull exists until FOLDER/wake does, there are only halos and short collectives. */
#include "load.h"

enum { KINDS = 3, EACH = 4, LONGEST = 40000, WIDEST = 4104, ANY = -1 };
enum { FINISH = 1, LULL = 2 };

static const int block_sizes[] = {8, 256, 1, 257, 24, 1024, 255, 1025, 100, 4104, 0};
static uint64_t *letters;
static unsigned char *given, *taken;
static int counts[2][MOST_RANKS], places[2][MOST_RANKS];

static void exchange_halos(void) {
    int left = (rank + ranks - 1) % ranks, right = (rank + 1) % ranks;
    post(small[0], 118, left, HALO, field[1]);
    post(small[0], 118, right, HALO, field[CELLS - 2]);
    receive(small[0], SMALL, left, HALO);
    receive(small[1], SMALL, right, HALO);
    memcpy(&field[0], &small[0][3], 8);
    memcpy(&field[CELLS - 1], &small[1][3], 8);
    relax(CELLS);
}

/* All to one. Halos and collectives go elsewhere, so that a receive of any tag can take only these. */

static MPI_Comm inward;

static int tag_of(long step, int from, int letter) { return PROMPT + (step + from + letter) % KINDS; }

static void write_in(long step, int root) {
    for (int letter = 0; letter < EACH; letter++) {
        uint64_t draw = mix(mix(step, rank), letter) >> 8;
        int words = HEAD + (draw >> 16) % (draw % 32 == 0 ? LONGEST - HEAD : draw % 4 == 0 ? 1500 : 20);
        int tag = tag_of(step, rank, letter);
        compose(letters, words, root, tag, 0);
        MPI_Send(letters, words, MPI_UINT64_T, root, tag, inward);
    }
}

typedef struct {
    int source, tag;
} Pattern;

/* Whatever arrives first, each receive is sure of a message: every source sends every tag, and fewer than EACH
 * wildcards come before the last receive that names its source. */
static int choose_patterns(long step, Pattern *patterns) {
    int count = 0, total = EACH * (ranks - 1);
    for (int from = 0; from < ranks; from++)
        if (from != rank && (from + step) % 3 == 0) patterns[count++] = (Pattern){from, PROMPT + from % KINDS};
    patterns[count++] = (Pattern){ANY, ANY};
    patterns[count++] = (Pattern){ANY, LATE};
    patterns[count++] = (Pattern){ANY, ANY};
    for (int from = ranks - 1; from >= 0; from--)
        if (from != rank && (from + step) % 3 == 1) patterns[count++] = (Pattern){from, ANY};
    for (int i = 0; i < ranks / 4; i++) patterns[count++] = (Pattern){ANY, PROMPT + i % KINDS};
    while (count < total) patterns[count++] = (Pattern){ANY, ANY};
    return total;
}

static void asked(Pattern pattern) {
    char source[16] = "any", tag[16] = "any";
    if (pattern.source != ANY) snprintf(source, sizeof source, "%d", pattern.source);
    if (pattern.tag != ANY) snprintf(tag, sizeof tag, "%d", pattern.tag);
    record("asked %s %s", source, tag);
}

/* Receives are posted one, a few or all at a time, and messages come before them or after. */
static void take_in(long step) {
    static Pattern patterns[EACH * MOST_RANKS];
    static MPI_Request requests[EACH * MOST_RANKS];
    static MPI_Status statuses[EACH * MOST_RANKS];
    int total = choose_patterns(step, patterns), batch = (int[]){1, 7, total}[step % 3];
    uint64_t *room = malloc(8 * (size_t)LONGEST * batch);
    if (step % 5 == 0) nap(30000);
    for (int done = 0; done < total; done += batch) {
        int count = total - done < batch ? total - done : batch, which;
        for (int i = 0; i < count; i++) {
            Pattern pattern = patterns[done + i];
            MPI_Status status;
            int source = pattern.source == ANY ? MPI_ANY_SOURCE : pattern.source;
            int tag = pattern.tag == ANY ? MPI_ANY_TAG : pattern.tag;
            if (batch == 1 && done % 2) MPI_Probe(source, tag, inward, &status), source = status.MPI_SOURCE;
            MPI_Irecv(room + (size_t)i * LONGEST, LONGEST, MPI_UINT64_T, source, tag, inward, &requests[i]);
        }
        uint64_t order = 0;
        for (int i = 0; i < count; i++) {
            MPI_Status status;
            MPI_Waitany(count, requests, &which, &status);
            statuses[which] = status, order = mix(order, which);
        }
        if (count > 1) record("chose waitany %lx", order);
        for (int i = 0; i < count; i++) asked(patterns[done + i]), got(room + (size_t)i * LONGEST, &statuses[i]);
    }
    free(room);
}

/* Collectives. A block is made of its giver's history, and its hash includes both ends. */

static uint64_t hash_block(const unsigned char *block, int bytes, int from, int to) {
    uint64_t hash = mix(mix(mix(digest(block, bytes / 8), from), to), bytes);
    for (int i = bytes / 8 * 8; i < bytes; i++) hash = mix(hash, block[i]);
    return hash;
}

static uint64_t fill_block(unsigned char *block, int bytes, int to) {
    for (int i = 0; i < bytes; i += 8) {
        uint64_t word = mix(mix(history, to), i);
        memcpy(block + i, &word, bytes - i < 8 ? bytes - i : 8);
    }
    return hash_block(block, bytes, rank, to);
}

typedef enum { ALLTOALL, ALLTOALLV, IN_PLACE, NONBLOCKING, GATHER, GATHERV, SCATTER } Way;

/* The bytes that one rank gives another. Uneven blocks lie on both sides of the size that is called for. */
static int block_size(Way way, long step, int from, int to) {
    int bytes = block_sizes[step % (sizeof block_sizes / sizeof *block_sizes)], root = step * 7 % ranks;
    if (((way == GATHER || way == GATHERV) && to != root) || (way == SCATTER && from != root)) return 0;
    if (way != ALLTOALLV && way != GATHERV) return bytes;
    uint64_t draw = mix(mix(step, from), to) >> 8;
    return (int[]){0, bytes, bytes, (draw >> 8) % 300, 256, 257, 8, (draw >> 8) % (bytes + 1)}[draw % 8];
}

static void exchange_blocks(Way way, long step) {
    static const char *names[] = {"alltoall", "alltoallv", "in-place", "ialltoall", "gather", "gatherv", "scatter"};
    int bytes = block_size(ALLTOALL, step, 0, 0), root = step * 7 % ranks;
    int is_uneven = way == ALLTOALLV || way == GATHERV;
    uint64_t in = 0, out = 0;
    for (int peer = 0; peer < ranks; peer++) {
        counts[0][peer] = block_size(way, step, rank, peer), counts[1][peer] = block_size(way, step, peer, rank);
        places[0][peer] = places[1][peer] = is_uneven ? (ranks - 1 - peer) * WIDEST : peer * bytes;
        unsigned char *block = (way == IN_PLACE ? taken : given) + places[0][peer];
        if (counts[0][peer]) in += fill_block(block, counts[0][peer], peer);
    }
    MPI_Request request;
    switch (way) {
    case ALLTOALL:
    case IN_PLACE:
        MPI_Alltoall(way == IN_PLACE ? MPI_IN_PLACE : given, bytes, MPI_BYTE, taken, bytes, MPI_BYTE, WORLD);
        break;
    case ALLTOALLV:
        MPI_Alltoallv(given, counts[0], places[0], MPI_BYTE, taken, counts[1], places[1], MPI_BYTE, WORLD);
        break;
    case NONBLOCKING:
        MPI_Ialltoall(given, bytes, MPI_BYTE, taken, bytes, MPI_BYTE, WORLD, &request);
        MPI_Barrier(WORLD);
        MPI_Wait(&request, MPI_STATUS_IGNORE);
        break;
    case GATHER:
        MPI_Gather(given + places[0][root], bytes, MPI_BYTE, taken, bytes, MPI_BYTE, root, WORLD);
        break;
    case GATHERV:
        MPI_Gatherv(given + places[0][root], counts[0][root], MPI_BYTE,
                    taken, counts[1], places[1], MPI_BYTE, root, WORLD);
        break;
    default:
        MPI_Scatter(given, bytes, MPI_BYTE, taken + places[1][root], bytes, MPI_BYTE, root, WORLD);
    }
    for (int peer = 0; peer < ranks; peer++)
        if (counts[1][peer]) out += hash_block(taken + places[1][peer], counts[1][peer], peer, rank);
    record("blocks %ld %s %d %lx %lx", step, names[way], bytes, in, out);
}

static void say_at_length(void) {
    record("print");
    printf("long %d %lu", rank, events);
    for (int i = events % 200; i >= 0; i--) printf(" %lx", history);
    printf("\n");
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &ranks);
    if (argc != 5 || ranks < 8 || ranks > MOST_RANKS) {
        fprintf(stderr, "usage: crowd FOLDER STEPS PAUSE_MICROSECONDS LONG_LINES, on 8 ranks or more\n");
        MPI_Abort(WORLD, 2);
    }
    folder = argv[1];
    long steps = atol(argv[2]), pause = atol(argv[3]), long_lines = atol(argv[4]);
    letters = malloc(8 * LONGEST), given = malloc((size_t)ranks * WIDEST), taken = malloc((size_t)ranks * WIDEST);
    MPI_Comm_dup(WORLD, &inward);
    for (int i = 0; i < CELLS; i++) field[i] = (mix(rank, i) % 1000 + 1) / 1002.0;
    record("start %d", ranks);

    int orders = 0;
    for (long step = 1; !(orders & FINISH); step++) {
        exchange_halos();
        if (!(orders & LULL)) {
            /* Not rank 0, whose steps the audit looks for near the end of its record. */
            int root = step % 2 ? 1 : ranks / 2;
            rank == root ? take_in(step) : write_in(step, root);
            exchange_blocks(step % 4, step);
            exchange_blocks(GATHER + step % 3, step);
        }
        double sum;
        MPI_Allreduce(&field[CELLS / 2], &sum, 1, MPI_DOUBLE, MPI_SUM, WORLD);
        field[CELLS / 3] = sum / ranks;
        record("step %ld %lx", step, digest(field, CELLS));
        for (int i = 0; i < long_lines; i++) say_at_length();
        say();
        if (pause) nap(orders & LULL ? 10 * pause : pause);
        if (rank == 0)
            orders = FINISH * (steps ? step == steps : told("finish", step))
                     | LULL * (told("lull", step) && !told("wake", step));
        MPI_Bcast(&orders, 1, MPI_INT, 0, WORLD);
    }
    MPI_Finalize();
    record("finalized");
    for (int i = 0; i < 20 * long_lines; i++) say_at_length();
    say();
    record("end");
    return 0;
}
