/* Rank 1 reads a byte of `input`, runs the script `command` with that file as descriptor 7, and prints how that ended.
 * Unless told to do nothing, rank 0 waits for a file called `meddle`, and then appends to `out` or runs `meddling`. */
#include "testing.h"
#include <fcntl.h>

static void await(const char *name) {
    while (access(name, F_OK) != 0) usleep(2000);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "COMMAND");
    if (rank == 1) {
        char byte, rest[16] = "";
        int ends[2];
        REQUIRE(dup2(open("input", O_RDONLY), 7) == 7 && read(7, &byte, 1) == 1, "the input cannot be read");
        REQUIRE(pipe(ends) == 0 && dup2(ends[0], 8) == 8 && write(ends[1], "a\nb\n", 4) == 4, "there is no pipe");
        int status = system("sh command");
        REQUIRE(read(8, rest, sizeof rest - 1) > 0, "the pipe is empty");
        printf("%d %ld %s", status, (long)lseek(7, 0, SEEK_CUR), rest);
    } else if (strcmp(argv[1], "nothing")) {
        await("meddle");
        if (!strcmp(argv[1], "append")) REQUIRE(write(open("out", O_WRONLY | O_APPEND), "x", 1) == 1, "it has failed");
        else system("sh meddling");
        fclose(fopen("meddled", "w"));
    }
    MPI_Barrier(MPI_COMM_WORLD);
    await("stop");
    MPI_Finalize();
}
