/* Reads a file of five bytes over a buffer of defaults, in the rank or in a child of it. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int show(void) {
    char buffer[] = "xxxxxxxxxxxx";
    if (read(open("five", O_RDONLY), buffer, 12) != 5) return 9;
    for (int i = 0; i < 12; i++) buffer[i] = buffer[i] ? buffer[i] : '~';
    return printf("buffer %s\n", buffer) < 0;
}
int main(int argc, char **argv) {
    if (argc == 1) return show();
    MPI_Init(&argc, &argv);
    if (strcmp(argv[1], "child") ? show() : system("short_read")) MPI_Abort(MPI_COMM_WORLD, 9);
    return MPI_Finalize();
}
