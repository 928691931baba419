/* Rank 1 deletes a new file in /var/tmp/work, and keeps it open. It must show as many links after `stop` as before. */
#include "testing.h"
#include <fcntl.h>
#include <sys/stat.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    struct stat before = {0}, after = {0};
    int file = rank == 1 ? creat("/var/tmp/work/scratch", 0600) : -1;
    if (rank == 1) REQUIRE(!unlink("/var/tmp/work/scratch") && !fstat(file, &before), "there is no scratch file");
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) printf("links before: %lu\n", before.st_nlink), fflush(stdout);
    while (!is_told("stop")) usleep(300000);
    if (rank == 1 && !fstat(file, &after)) printf("links after: %lu\n", after.st_nlink);
    return MPI_Finalize();
}
