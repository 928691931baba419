/* Rank 0 renames things at the start, long before its job is stopped. It goes on until it finds a file called `stop`.
 *
 *   script    the directory and the log of `working_apart.sh` get other names, and new ones take theirs
 *   grid      an input is written under another name, and the other ranks only read it
 *   idle      nothing is open or changed
 */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static void store(const char *path, const char *text) {
    FILE *file = fopen(path, "w");
    if (!file || fputs(text, file) < 0 || fclose(file)) abort();
}

int main(int argc, char **argv) {
    int rank, stops = 0, grid = -1, is_grid = !strcmp(argv[1], "grid");
    int is_idle = !strcmp(argv[1], "idle");
    long round = 0;
    char text[4];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (is_idle) close(5);
    if (rank == 0 && is_grid) {
        mkdir("out", 0755), store("out/grid.new", "grid");
        if (rename("out/grid.new", "out/grid")) abort();
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (is_grid) grid = open("out/grid", O_RDONLY);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int is_renamed = is_grid; !stops; round++) {
        /* The test waits until a checkpoint has the script. */
        if (!is_renamed && access("rename", F_OK) == 0) {
            close(5);
            if (rename("out/run", "out/first") || mkdir("out/run", 0755) || rename("out/notes", "out/old")) abort();
            store("out/notes", "the second part\n");
            is_renamed = 1;
        }
        if (rank == 0 && !is_idle) store(is_renamed ? "out/renamed" : "out/begun", "");
        usleep(20000);
        stops = rank == 0 && access("stop", F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (is_grid && (pread(grid, text, 4, 0) != 4 || memcmp(text, "grid", 4))) abort();
    if (rank == 0) printf("RESULT after %ld\n", round);
    return MPI_Finalize();
}
