/* Reads a file of five bytes over a buffer of defaults, with readv: in a command, or in the rank itself. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/uio.h>

static int show(void) {
    char buffer[] = "xxxxxxxxxxxx";
    readv(open("five", O_RDONLY), &(struct iovec){buffer, 12}, 1);
    return printf("buffer %s\n", buffer) < 0;
}

int main(int argc, char **argv) {
    if (argc == 1) return show();
    MPI_Init(&argc, &argv);
    int failed = strcmp(argv[1], "child") ? show() : system(argv[0]);
    MPI_Finalize();
    return failed != 0;
}
