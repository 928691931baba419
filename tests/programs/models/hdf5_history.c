/* Each rank keeps a history file of its own open, and with it HDF5's lock. They go on when there is a file called `go`.
 *
 * usage: hdf5_history WAY
 *   plain     nothing else
 *   command   rank 0 runs a command that cannot be watched, and then each rank writes
 *   idle      the same, but nobody writes afterwards
 *   during    rank 0 waits in such a command
 *   hidden    other processes cannot look at the ranks' descriptors
 *   leaves    the last rank exits early
 *   shared    the history is in the directory `shared`
 *   reader    rank 1 waits in a command that has read a file */
#include "../testing.h"
#include <hdf5.h>
#include <sys/prctl.h>

static hid_t create(const char *kind) {
    char name[32];
    sprintf(name, "%s%d.h5", kind, rank);
    hid_t file = H5Fcreate(name, H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT);
    REQUIRE(file >= 0 && H5Fflush(file, H5F_SCOPE_GLOBAL) >= 0, "%s cannot be made", name);
    return file;
}

static void add(hid_t file, const char *name) {
    hid_t group = H5Gcreate(file, name, H5P_DEFAULT, H5P_DEFAULT, H5P_DEFAULT);
    REQUIRE(H5Gclose(group) >= 0 && H5Fflush(file, H5F_SCOPE_GLOBAL) >= 0, "%s cannot be added", name);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "WAY");
    hid_t history = create(strcmp(argv[1], "shared") ? "history" : "shared/history");
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0 && (!strcmp(argv[1], "command") || !strcmp(argv[1], "idle")))
        system("env -u LD_PRELOAD sh -c 'touch ran'");
    MPI_Barrier(MPI_COMM_WORLD);
    if (strcmp(argv[1], "idle")) add(history, "first");
    MPI_Barrier(MPI_COMM_WORLD);
    if (!strcmp(argv[1], "hidden")) prctl(PR_SET_DUMPABLE, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("open"), fflush(stdout);
    if (rank == 0 && !strcmp(argv[1], "during"))
        system("env -u LD_PRELOAD sh -c 'touch ran; until [ -e go ] || [ ! -e ran ]; do sleep 0.05; done'");
    if (rank == 1 && !strcmp(argv[1], "reader"))
        H5Fclose(create("input")), system("ncdump input1.h5 >/dev/null && until [ -e go ]; do sleep 0.512; done");
    int leaves = !strcmp(argv[1], "leaves");
    if (leaves) H5Fclose(history), MPI_Finalize();
    if (leaves && rank == size - 1) return 0;
    while (access("go", F_OK) != 0) usleep(10000);
    H5Fclose(create("restart"));
    if (leaves && rank == 0) printf("PASS hdf5_history on %d ranks\n", size);
    if (leaves) return 0;
    add(history, "second");
    REQUIRE(H5Fclose(history) >= 0, "it cannot be closed");
    return pass("hdf5_history");
}
