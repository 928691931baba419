/* Rank 1 reads a byte of `input`, runs the script `command` with that file as descriptor 7, and prints how that ended.
 * It may be told to use `popen`. Rank 0 may be told to read `out` early, or to wait
 * for a file called `meddle` and then append to `out`, run `meddling`, or open `out` and read it after the command. */
#include "testing.h"
#include <fcntl.h>

static void await(const char *name) {
    while (access(name, F_OK) != 0) usleep(2000);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "COMMAND");
    int opened = -1;
    if (rank == 1) {
        char byte, rest[16] = "";
        int ends[2];
        REQUIRE(dup2(open("input", O_RDONLY), 7) == 7 && read(7, &byte, 1) == 1, "the input cannot be read");
        REQUIRE(pipe(ends) == 0 && dup2(ends[0], 8) == 8 && write(ends[1], "a\nb\n", 4) == 4, "there is no pipe");
        int status = strcmp(argv[1], "popen") ? system("sh command") : pclose(popen("sh command", "r"));
        REQUIRE(read(8, rest, sizeof rest - 1) > 0, "the pipe is empty");
        printf("%d %ld %s", status, (long)lseek(7, 0, SEEK_CUR), rest);
    } else if (!strcmp(argv[1], "early")) {
        await("out");
        REQUIRE(system("until grep -q first out; do sleep 0.05; done; touch meddled") == 0, "it cannot be read");
    } else if (!strcmp(argv[1], "append") || !strcmp(argv[1], "run") || !strcmp(argv[1], "open")) {
        await("meddle");
        if (!strcmp(argv[1], "append")) REQUIRE(write(open("out", O_WRONLY | O_APPEND), "x", 1) == 1, "it has failed");
        else if (!strcmp(argv[1], "open")) opened = open("out", O_RDONLY);
        else system("sh meddling");
        fclose(fopen("meddled", "w"));
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (opened >= 0) printf("rank 0 has read %zd bytes\n", read(opened, (char[64]){0}, 64));
    await("stop");
    MPI_Finalize();
}
