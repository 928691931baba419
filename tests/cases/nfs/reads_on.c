/* Keeps `forcing` open, as `argv[1]` says: plain, or with the shared `flock` that HDF5 takes. It steps until /nfs/go is there, and reads the rest. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/file.h>
#include <unistd.h>
int main(int argc, char **argv) {
    char bytes[4096];
    long total = 0, len;
    MPI_Init(&argc, &argv);
    int file = open("forcing", O_RDONLY);
    if (!strcmp(argv[1], "locked")) flock(file, LOCK_SH | LOCK_NB);
    total += read(file, bytes, 100);
    puts("ready"), fflush(stdout);
    for (int step = 0; access("go", F_OK); step++) MPI_Barrier(MPI_COMM_WORLD), sleep(1), printf("step %d\n", step), fflush(stdout);
    while ((len = read(file, bytes, sizeof bytes)) > 0) total += len;
    printf("done %ld, and the last read gave %ld\n", total, len);
    MPI_Finalize();
}
