/* Reads a line of its stdin at once, and another when the file `go` is there. It prints both. */
#include "testing.h"

static void echo(void) {
    char line[5] = "";
    REQUIRE(read(0, line, 4) >= 0, "stdin cannot be read");
    printf("read %s", line), fflush(stdout);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    echo();
    while (access("go", F_OK)) usleep(10000), MPI_Barrier(MPI_COMM_WORLD);
    echo();
    return MPI_Finalize();
}
