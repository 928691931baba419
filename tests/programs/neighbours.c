/* Ranks write their own lines of shared pages with `pwrite`, all at once, in each of the ways that are safe on NFS.
 * Every round writes over the one before, so that a client which writes back a stale page leaves a line of an old round.
 * The files must exist, at their full length. Rank 0 reads them back in each round, past its cache. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>

enum { LINE = 16, LINES = 4, MOST_RANKS = 16 };
static const struct {
    const char *name;
    int flags, is_locked;
} ways[] = {{"unread", O_WRONLY}, {"direct", O_RDWR | O_DIRECT}, {"synced", O_RDWR | O_DSYNC}, {"locked", O_RDWR, 1}};
enum { WAYS = sizeof ways / sizeof *ways };

static void lock(int file, short type, long start) {
    REQUIRE(!fcntl(file, F_SETLKW, &(struct flock){.l_type = type, .l_start = start, .l_len = LINE}), "no lock");
}

static void spell(char *line, long round, int index) { snprintf(line, LINE + 1, "%07ld %07d\n", round, index); }

static void write_lines(int way, int file, long round) {
    char line[LINE + 1];
    for (int index = rank; index < LINES * size; index += size) {
        spell(line, round, index);
        if (ways[way].is_locked) lock(file, F_WRLCK, index * LINE);
        REQUIRE(pwrite(file, line, LINE, index * LINE) == LINE, "%s cannot be written", ways[way].name);
        if (ways[way].is_locked) lock(file, F_UNLCK, index * LINE);
    }
    REQUIRE(!fsync(file), "%s cannot be synced", ways[way].name);
}

static void check_lines(const char *name, long round) {
    char line[LINE + 1], all[MOST_RANKS * LINES * LINE];
    int file = open(name, O_RDONLY | O_DIRECT);
    REQUIRE(read(file, all, sizeof all) == size * LINES * LINE && !close(file), "%s cannot be read", name);
    for (int index = 0; index < LINES * size; index++) {
        spell(line, round, index);
        REQUIRE(!memcmp(all + index * LINE, line, LINE), "%s has `%.15s` for `%.15s`", name, all + index * LINE, line);
    }
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "ROUNDS");
    int files[WAYS];
    for (int way = 0; way < WAYS; way++) files[way] = open(ways[way].name, ways[way].flags);
    Length length = length_of(argv[1], 1);
    for (long round = 0; has_more(&length, round); round++) {
        for (int way = 0; way < WAYS; way++) {
            MPI_Barrier(MPI_COMM_WORLD);
            write_lines(way, files[way], round);
        }
        MPI_Barrier(MPI_COMM_WORLD);
        for (int way = 0; way < WAYS && rank == 0; way++) check_lines(ways[way].name, round);
        if (rank == 0) printf("round %ld\n", round), fflush(stdout);
    }
    return pass("neighbours");
}
