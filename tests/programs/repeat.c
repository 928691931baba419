/* Holds a C program whose source must stay as it is: runs its `main` again and again within one MPI session, until there
 * is a file named `stop`. Each run prints its own answer. The program must keep nothing in static variables between runs.
 *
 * The linker's --wrap sends the program's own calls here, and none of any library's. */
#include "testing.h"

enum { MOST_BLOCKS = 4096 };

/* What the program has allocated. It may leave that to its exit, and would then grow with each run. */
static void *blocks[MOST_BLOCKS];
static int block_count;

int __real_main(int argc, char **argv), __real_MPI_Init(int *argc, char ***argv), __real_MPI_Finalize(void);
void *__real_malloc(size_t bytes), *__real_calloc(size_t count, size_t each), __real_free(void *block);

static void *keep(void *block) {
    REQUIRE(block_count < MOST_BLOCKS, "the program has too many blocks of memory");
    return blocks[block_count++] = block;
}

void *__wrap_malloc(size_t bytes) { return keep(__real_malloc(bytes)); }

void *__wrap_calloc(size_t count, size_t each) { return keep(__real_calloc(count, each)); }

void __wrap_free(void *block) {
    for (int i = block_count - 1; i >= 0; i--)
        if (blocks[i] == block) blocks[i] = blocks[--block_count];
    __real_free(block);
}

int __wrap_MPI_Init(int *argc, char ***argv) { return MPI_SUCCESS; }

int __wrap_MPI_Finalize(void) { return MPI_SUCCESS; }

int __wrap_main(int argc, char **argv) {
    __real_MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    long runs = 0;
    do {
        runs++;
        optind = 0;
        int code = __real_main(argc, argv);
        REQUIRE(code == 0, "the program returned %d", code);
        while (block_count) __real_free(blocks[--block_count]);
        fflush(stdout);
        /* A wildcard receive of this run must not take a message of the next. */
        MPI_Barrier(MPI_COMM_WORLD);
    } while (!is_told("stop"));
    if (rank == 0) fprintf(stderr, "held for %ld\n", runs);
    return __real_MPI_Finalize();
}
