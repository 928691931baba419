/* Rank 1 writes its byte of two files that the others have read and keep open. At `go` it reads both back, one by a new descriptor. */
#include "testing.h"
#include <fcntl.h>

static char second_byte(int file) {
    char byte = 0;
    REQUIRE(pread(file, &byte, 1, 1) == 1, "a file cannot be read");
    return byte;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    int files[] = {open("kept", O_RDWR | O_DSYNC), open("reopened", O_RDWR | O_DSYNC)};
    for (int at = 0; at < 2; at++) {
        if (rank != 1) second_byte(files[at]);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 1) REQUIRE(pwrite(files[at], "x", 1, 1) == 1, "a file cannot be written");
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank != 1) REQUIRE(pwrite(files[at], "y", 1, 0) == 1, "a file cannot be written");
    }
    if (rank == 1) close(files[1]);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("written"), fflush(stdout);
    while (!is_told("go")) usleep(100000);
    if (rank == 1) {
        char kept = second_byte(files[0]), reopened = second_byte(open("reopened", O_RDONLY));
        REQUIRE(kept == 'x' && reopened == 'x', "it wrote x and x, and has read %c and %c", kept, reopened);
    }
    return pass("own_slot");
}
