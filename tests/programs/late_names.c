/* Rank 1 reaches something by a name that it gets late: its output as `/dev/stdout`, or a mapped file once that has been
 * linked. The ranks then go on until there is a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>
#include <sys/mman.h>

static volatile char *map_and_link(int protection, int flags) {
    int file = open(".", O_TMPFILE | O_RDWR, 0600);
    REQUIRE(write(file, "old", 3) == 3, "no scratch file");
    char path[32], *mapped = mmap(NULL, 3, protection, flags, file, 0);
    if (flags == MAP_PRIVATE) mapped[0] = 'p';
    sprintf(path, "/proc/self/fd/%d", file);
    REQUIRE(!linkat(AT_FDCWD, path, AT_FDCWD, "linked", AT_SYMLINK_FOLLOW) && !close(file), "no link");
    return mapped;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "stdout|read|write|private");
    char way = argv[1][0];
    volatile char *mapped = NULL;
    if (rank == 1 && way == 's') REQUIRE(write(open("/dev/stdout", O_WRONLY), "by name\n", 8) == 8, "no output");
    if (rank == 1 && way == 'r') mapped = map_and_link(PROT_READ, MAP_SHARED);
    if (rank == 1 && way == 'w') mapped = map_and_link(PROT_READ | PROT_WRITE, MAP_SHARED);
    if (rank == 1 && way == 'p') mapped = map_and_link(PROT_READ | PROT_WRITE, MAP_PRIVATE);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && way == 'r') REQUIRE(write(open("linked", O_WRONLY), "r", 1) == 1, "no file");
    if (rank == 1 && way == 'w') mapped[0] = 'w';
    MPI_Barrier(MPI_COMM_WORLD);
    char seen = mapped ? mapped[0] : way;
    Length length = length_of("20+", 1);
    for (long round = 0; has_more(&length, round); round++) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0 && round == 10) puts("under way"), fflush(stdout);
        usleep(2000);
    }
    REQUIRE(seen == way, "the mapping held `%c`", seen);
    return pass(argv[1]);
}
