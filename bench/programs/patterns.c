/* Patterns that break at size, in plain MPI: all to one, gathers, all to all, and all printing at once.
 *
 * Every word that is sent is a function of its sender, receiver, round and place, and is checked when it arrives.
 * A wrong one aborts the job with code 3. The RESULT line depends only on the patterns and the number of ranks.
 */
#include "state.h"
#include <string.h>
#include <unistd.h>

static const char USAGE[] =
    "usage: patterns [-t seconds to repeat each pattern for] [-d ms that rank 0 dawdles before it receives]\n"
    "                [-o file that rank 0 writes gathers to] PATTERN[:BYTES[:ROUNDS]]...\n"
    "  named, any           every rank sends BYTES to rank 0, which names each in turn, or MPI_ANY_SOURCE\n"
    "  gather, gatherv      rank 0 gathers BYTES from each, or up to BYTES, and writes them\n"
    "  alltoall, alltoallv  BYTES from each to each, or up to BYTES\n"
    "  byhand               the same with MPI_Irecv and MPI_Isend\n"
    "  print                every rank prints a line of BYTES\n"
    "  others               the other collectives with BYTES, and making communicators\n"
    "  ring                 BYTES to the next rank, and a sleep of 100 ms: a job that has gone quiet\n";

enum { EVERYONE = -1, WRONG = 3, RING_SLEEP_US = 100000 };

static int rank, size, words;
static long dawdle_ms;
static uint64_t digest;
static FILE *output;

static uint64_t word(int from, int to, long round, int place) {
    return mix(mix(mix(mix(from) + to) + round) + place);
}

static void fill(uint64_t *block, int len, int to, long round) {
    for (int i = 0; i < len; i++) block[i] = word(rank, to, round, i);
}

static void expect(uint64_t got, uint64_t wanted, int from, long round) {
    if (got != wanted) {
        fprintf(stderr, "WRONG: rank %d has %016" PRIx64 " from %d in round %ld\n", rank, got, from, round);
        MPI_Abort(MPI_COMM_WORLD, WRONG);
    }
    digest += got;
}

static void check(const uint64_t *block, int len, int from, int to, long round) {
    for (int i = 0; i < len; i++) expect(block[i], word(from, to, round, i), from, round);
}

static void *room(size_t count, size_t each) {
    void *memory = calloc(count + 1, each);
    if (!memory) MPI_Abort(MPI_COMM_WORLD, WRONG);
    return memory;
}

/* A block for each rank. */
struct blocks {
    uint64_t *all;
    int *lens, *starts;
};

enum lengths { EVEN, UNEVEN };

/* Uneven blocks have from no words to all of them. Either of `from` and `to` is EVERYONE, and then varies. */
static int length(enum lengths lengths, int from, int to, long round) {
    return lengths == EVEN ? words : (int)(word(from, to, round, -1) % (words + 1));
}

static struct blocks blocks_of(enum lengths lengths, int from, int to, long round) {
    struct blocks b = {room((size_t)size * words, 8), room(size, sizeof(int)), room(size, sizeof(int))};
    for (int peer = 0; peer < size; peer++) {
        b.lens[peer] = length(lengths, from == EVERYONE ? peer : from, to == EVERYONE ? peer : to, round);
        b.starts[peer] = peer * words;
    }
    return b;
}

static void release(struct blocks b) {
    free(b.all), free(b.lens), free(b.starts);
}

static struct blocks for_everyone(enum lengths lengths, long round) {
    struct blocks b = blocks_of(lengths, rank, EVERYONE, round);
    for (int to = 0; to < size; to++) fill(b.all + b.starts[to], b.lens[to], to, round);
    return b;
}

static void check_and_release(struct blocks b, int to, long round) {
    for (int from = 0; from < size; from++) check(b.all + b.starts[from], b.lens[from], from, to, round);
    release(b);
}

/* Senders run ahead through all the rounds, as far as the library lets them. */
static void to_one(long first, long rounds, int is_named) {
    uint64_t *block = room(words, 8);
    if (rank == 0) {
        long *heard = room(size, sizeof *heard);
        usleep(dawdle_ms * 1000);
        for (long n = 0; n < rounds * (size - 1); n++) {
            MPI_Status status;
            int from = is_named ? 1 + n % (size - 1) : MPI_ANY_SOURCE;
            MPI_Recv(block, words, MPI_UINT64_T, from, 0, MPI_COMM_WORLD, &status);
            check(block, words, status.MPI_SOURCE, 0, first + heard[status.MPI_SOURCE]++);
        }
        free(heard);
    }
    for (long round = first; rank > 0 && round < first + rounds; round++) {
        fill(block, words, 0, round);
        MPI_Send(block, words, MPI_UINT64_T, 0, 0, MPI_COMM_WORLD);
    }
    free(block);
}

static void named(long first, long rounds) { to_one(first, rounds, 1); }
static void any(long first, long rounds) { to_one(first, rounds, 0); }

static void gather_output(long round, enum lengths lengths) {
    uint64_t *own = room(words, 8);
    int len = length(lengths, rank, 0, round);
    struct blocks in = rank == 0 ? blocks_of(lengths, EVERYONE, 0, round) : (struct blocks){0};
    fill(own, len, 0, round);
    if (rank == 0) usleep(dawdle_ms * 1000);
    if (lengths == EVEN) MPI_Gather(own, len, MPI_UINT64_T, in.all, len, MPI_UINT64_T, 0, MPI_COMM_WORLD);
    else MPI_Gatherv(own, len, MPI_UINT64_T, in.all, in.lens, in.starts, MPI_UINT64_T, 0, MPI_COMM_WORLD);
    if (rank == 0) {
        for (int from = 0; from < size; from++) fwrite(in.all + in.starts[from], 8, in.lens[from], output);
        if (fflush(output)) MPI_Abort(MPI_COMM_WORLD, WRONG);
        check_and_release(in, 0, round);
    }
    free(own);
}

static void gather(long round) { gather_output(round, EVEN); }
static void gatherv(long round) { gather_output(round, UNEVEN); }

static void alltoall(long round) {
    struct blocks out = for_everyone(EVEN, round), in = blocks_of(EVEN, EVERYONE, rank, round);
    MPI_Alltoall(out.all, words, MPI_UINT64_T, in.all, words, MPI_UINT64_T, MPI_COMM_WORLD);
    release(out), check_and_release(in, rank, round);
}

static void alltoallv(long round) {
    struct blocks out = for_everyone(UNEVEN, round), in = blocks_of(UNEVEN, EVERYONE, rank, round);
    MPI_Alltoallv(out.all, out.lens, out.starts, MPI_UINT64_T, in.all, in.lens, in.starts, MPI_UINT64_T, MPI_COMM_WORLD);
    release(out), check_and_release(in, rank, round);
}

/* As people write it: every rank starts with rank 0. */
static void byhand(long round) {
    struct blocks out = for_everyone(EVEN, round), in = blocks_of(EVEN, EVERYONE, rank, round);
    MPI_Request *requests = room(2 * size, sizeof *requests);
    MPI_Status *statuses = room(2 * size, sizeof *statuses);
    for (int from = 0; from < size; from++)
        MPI_Irecv(in.all + in.starts[from], words, MPI_UINT64_T, from, 1, MPI_COMM_WORLD, &requests[from]);
    for (int to = 0; to < size; to++)
        MPI_Isend(out.all + out.starts[to], words, MPI_UINT64_T, to, 1, MPI_COMM_WORLD, &requests[size + to]);
    MPI_Waitall(2 * size, requests, statuses);
    free(requests), free(statuses), release(out), check_and_release(in, rank, round);
}

static void print(long round) {
    printf("LINE %d %ld ", rank, round);
    for (int i = 0; i < words; i++) printf("%08" PRIx32, (uint32_t)word(rank, 0, round, i));
    putchar('\n');
    fflush(stdout);
}

static void spread(long round, enum lengths lengths) {
    int root = round % size, len = length(lengths, rank, root, round);
    uint64_t *own = room(words, 8);
    struct blocks in = blocks_of(lengths, EVERYONE, root, round);
    fill(own, len, root, round);
    if (lengths == EVEN) MPI_Allgather(own, len, MPI_UINT64_T, in.all, len, MPI_UINT64_T, MPI_COMM_WORLD);
    else MPI_Allgatherv(own, len, MPI_UINT64_T, in.all, in.lens, in.starts, MPI_UINT64_T, MPI_COMM_WORLD);
    check_and_release(in, root, round);

    struct blocks out = rank == root ? for_everyone(lengths, round) : (struct blocks){0};
    len = length(lengths, root, rank, round);
    if (lengths == EVEN) MPI_Scatter(out.all, len, MPI_UINT64_T, own, len, MPI_UINT64_T, root, MPI_COMM_WORLD);
    else MPI_Scatterv(out.all, out.lens, out.starts, MPI_UINT64_T, own, len, MPI_UINT64_T, root, MPI_COMM_WORLD);
    check(own, len, root, rank, round);
    release(out), free(own);
}

/* The sum of `first`, `first + stride` and so on below `size` must be what the members of `comm` add up to. */
static void check_members(MPI_Comm comm, int first, int stride, long round) {
    uint64_t own = rank, sum, count = (size - first + stride - 1) / stride;
    MPI_Allreduce(&own, &sum, 1, MPI_UINT64_T, MPI_SUM, comm);
    expect(sum, count * first + stride * count * (count - 1) / 2, EVERYONE, round);
    MPI_Comm_free(&comm);
}

static void others(long round) {
    int root = round % size, dims[2] = {0, 0}, periodic[2] = {1, 1};
    uint64_t *block = room(words, 8);
    MPI_Barrier(MPI_COMM_WORLD);
    fill(block, words, EVERYONE, round);
    MPI_Bcast(block, words, MPI_UINT64_T, root, MPI_COMM_WORLD);
    check(block, words, root, EVERYONE, round);
    for (int i = 0; i < words; i++) block[i] *= rank + 1;
    MPI_Allreduce(MPI_IN_PLACE, block, words, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    for (int i = 0; i < words; i++)
        expect(block[i], word(root, EVERYONE, round, i) * ((uint64_t)size * (size + 1) / 2), EVERYONE, round);
    free(block);
    spread(round, EVEN), spread(round, UNEVEN);

    MPI_Comm made;
    MPI_Dims_create(size, 2, dims);
    MPI_Comm_dup(MPI_COMM_WORLD, &made), check_members(made, 0, 1, round);
    MPI_Cart_create(MPI_COMM_WORLD, 2, dims, periodic, 0, &made), check_members(made, 0, 1, round);
    MPI_Comm_split(MPI_COMM_WORLD, rank % dims[1], rank, &made), check_members(made, rank % dims[1], dims[1], round);
}

static void ring(long round) {
    int next = (rank + 1) % size, last = (rank + size - 1) % size;
    uint64_t *block = room(words, 8);
    MPI_Status status;
    fill(block, words, next, round);
    MPI_Sendrecv_replace(block, words, MPI_UINT64_T, next, 2, last, 2, MPI_COMM_WORLD, &status);
    check(block, words, last, rank, round);
    free(block);
    usleep(RING_SLEEP_US);
}

static const struct pattern {
    const char *name;
    void (*one_round)(long round), (*all_rounds)(long first, long rounds);
} PATTERNS[] = {
    {"named", NULL, named}, {"any", NULL, any}, {"gather", gather}, {"gatherv", gatherv}, {"alltoall", alltoall},
    {"alltoallv", alltoallv}, {"byhand", byhand}, {"print", print}, {"others", others}, {"ring", ring},
};

/* Sets `words` too. NULL if the argument makes no sense. */
static const struct pattern *parse(const char *argument, long *rounds) {
    char name[16] = "";
    long bytes = 8;
    *rounds = 1;
    sscanf(argument, "%15[^:]:%ld:%ld", name, &bytes, rounds);
    words = bytes / 8;
    for (size_t n = 0; n < sizeof PATTERNS / sizeof *PATTERNS && words > 0 && *rounds > 0; n++)
        if (!strcmp(name, PATTERNS[n].name)) return &PATTERNS[n];
    return NULL;
}

/* Returns what the first `rounds` add to the result. Those that only fill the time are checked all the same. */
static uint64_t run(const struct pattern *pattern, long rounds, double least_seconds) {
    uint64_t counted = 0;
    long done = 0;
    double start = MPI_Wtime();
    for (int goes_on = 1; goes_on; done += rounds) {
        digest = 0;
        if (pattern->all_rounds) pattern->all_rounds(done, rounds);
        else for (long round = done; round < done + rounds; round++) pattern->one_round(round);
        if (done == 0) counted = digest;
        int wants_more = rank == 0 && MPI_Wtime() < start + least_seconds;
        MPI_Allreduce(&wants_more, &goes_on, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) {
        double seconds = MPI_Wtime() - start;
        printf("TIMING %s bytes=%d rounds=%ld seconds=%.3f per_round=%.4f\n", pattern->name, words * 8, done, seconds,
               seconds / done);
        fflush(stdout);
    }
    return counted;
}

int main(int argc, char **argv) {
    const char *path = "/dev/null";
    double seconds = 0;
    long rounds;
    int is_usable = 1;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    for (int option; (option = getopt(argc, argv, "t:d:o:")) != -1;) {
        switch (option) {
        case 't': seconds = atof(optarg); break;
        case 'd': dawdle_ms = atol(optarg); break;
        case 'o': path = optarg; break;
        default: is_usable = 0;
        }
    }
    for (int n = optind; n < argc; n++) is_usable &= parse(argv[n], &rounds) != NULL;
    if (!is_usable || optind == argc) {
        if (rank == 0) fputs(USAGE, stderr);
        MPI_Finalize();
        return 2;
    }
    if (rank == 0 && !(output = fopen(path, "w"))) {
        perror(path);
        MPI_Abort(MPI_COMM_WORLD, 2);
    }

    struct state state = {.digest = mix(rank)};
    MPI_Barrier(MPI_COMM_WORLD);
    for (int n = optind; n < argc; n++) {
        const struct pattern *pattern = parse(argv[n], &rounds);
        state.digest = mix(state.digest + run(pattern, rounds, seconds));
    }
    print_result(&state, "patterns", rank);
    MPI_Finalize();
}
