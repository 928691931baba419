/* Appends and renames whose outcome is known from the number of rounds alone. `tests/gluster` checks the files.
 *
 *   same      all ranks race to append the same line
 *   distinct  all ranks race to append lines of their own
 *   ordered   they take turns by messages, and each appends the common line and one of its own
 *   relay     they take turns by messages, and each gives one file its next name
 *   own       each gives a file of its own its next name, and replaces another by renaming over it
 *   once      each renames a file of its own when there is a file `go`, which for a resume is after the archive
 *   nameless  each appends to a file of its own that it has deleted
 *   scratch   the same, but it deletes that before it communicates, so that no other rank can have it open */
#include "testing.h"
#include <errno.h>
#include <fcntl.h>

static char *name_of(char *name, int owner, long step) {
    sprintf(name, "out/%d.%ld", owner, step);
    return name;
}

static off_t written;

static void put(int file, const char *line) {
    written += strlen(line);
    REQUIRE(write(file, line, strlen(line)) == (ssize_t)strlen(line), "write: %s", strerror(errno));
}

static void create(const char *name, const char *line) {
    int file = open(name, O_WRONLY | O_CREAT | O_TRUNC, 0666);
    put(file, line);
    close(file);
}

static void move(const char *from, const char *to) {
    REQUIRE(rename(from, to) == 0, "rename %s: %s", from, strerror(errno));
}

int main(int argc, char **argv) {
    start(&argc, &argv, 2, "same|distinct|ordered|relay|own|once|nameless|scratch ROUNDS");
    int is_same = !strcmp(argv[1], "same"), is_ordered = !strcmp(argv[1], "ordered");
    int is_relay = !strcmp(argv[1], "relay"), is_own = !strcmp(argv[1], "own");
    int takes_turns = is_ordered || is_relay, log = open("out/log", O_WRONLY | O_APPEND);
    int is_once = !strcmp(argv[1], "once"), has_moved = 0;
    char line[64], from[64], to[64];
    if (is_own || is_once || (is_relay && rank == 0)) create(name_of(from, rank, 0), "moved\n");
    int is_scratch = !strcmp(argv[1], "scratch");
    if (is_scratch || !strcmp(argv[1], "nameless")) {
        log = open(name_of(from, rank, 0), O_WRONLY | O_CREAT | O_APPEND, 0666);
        if (!is_scratch) MPI_Barrier(MPI_COMM_WORLD);
        unlink(from);
    }
    Length length = length_of(argv[2], 1);
    long round = 0;
    for (; has_more(&length, round); round++) {
        sprintf(line, "<%ld %d>\n", round, rank);
        if (takes_turns && rank > 0) MPI_Recv(NULL, 0, MPI_INT, rank - 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (is_relay) {
            move(name_of(from, 0, round * size + rank), name_of(to, 0, round * size + rank + 1));
        } else if (is_once) {
            /* A client believes an old name for as long as the file is in use under its true one. */
            int file = open(name_of(from, rank, has_moved), O_RDONLY);
            REQUIRE(read(file, line, sizeof line) == 6, "%s cannot be read", from);
            close(file);
            if (!has_moved && (has_moved = is_told("go"))) move(from, name_of(to, rank, 1));
            usleep(20000);
        } else if (is_own) {
            move(name_of(from, rank, round), name_of(to, rank, round + 1));
            create(name_of(from, rank, -2), line);
            move(from, name_of(to, rank, -1));
        } else {
            if (is_same || is_ordered) put(log, "tick\n");
            if (!is_same) put(log, line);
        }
        if (takes_turns && rank < size - 1) MPI_Send(NULL, 0, MPI_INT, rank + 1, 0, MPI_COMM_WORLD);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) printf("round %ld\n", round + 1), fflush(stdout);
    }
    REQUIRE(!is_scratch || lseek(log, 0, SEEK_END) == written, "the scratch file has another length");
    close(log);
    if (rank == 0) printf("RESULT after %ld\n", round);
    MPI_Finalize();
}
