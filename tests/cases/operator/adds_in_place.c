/* Once there is a file `go`, reads the file `sums`, and writes it back a byte at a time, with 1 added to each. */
#include <fcntl.h>
#include <mpi.h>
#include <unistd.h>
#include "../hold.h"
int main(int argc, char **argv) {
    char sums[300];
    MPI_Init(&argc, &argv);
    close(creat("ready", 0644));
    while (access("go", F_OK)) usleep(20000), MPI_Barrier(MPI_COMM_WORLD);
    int file = open("disk/sums", O_RDWR | O_DSYNC);
    if (pread(file, sums, 300, 0) != 300) MPI_Abort(MPI_COMM_WORLD, 9);
    for (int at = 0; at < 300; at++) {
        sums[at]++;
        if (write(file, sums + at, 1) != 1) MPI_Abort(MPI_COMM_WORLD, 9);
        usleep(5000);
    }
    hold();
    return MPI_Finalize();
}
