/* Closes files that MPI then deletes, and spends nearly all its time just after a deletion: that of the file itself with
 * `data`, and that of the shared pointer's with `pointer`. It ends when there is a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>

static const char *slow = "none";

/* The MPI library calls this in place of the C library's. */
int unlink(const char *path) {
    if (unlinkat(AT_FDCWD, path, 0)) return -1;
    if (strstr(path, slow)) puts("deleted"), fflush(stdout), sleep(2);
    return 0;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "data|pointer");
    slow = strcmp(argv[1], "data") ? ".shared-pointer." : "scratch.data";
    do {
        MPI_File file;
        int mode = MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE;
        REQUIRE(!MPI_File_open(MPI_COMM_WORLD, "scratch.data", mode, MPI_INFO_NULL, &file), "cannot open");
        REQUIRE(!MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE), "cannot write");
        REQUIRE(!MPI_File_close(&file) && access("scratch.data", F_OK), "the file is still there");
    } while (!is_told("stop"));
    return pass("deleted on close");
}
