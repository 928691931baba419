/* Copies a file to beyond its own end, and asks for more than it has. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    int file = open("data", O_RDWR | O_CREAT, 0644);
    off_t from = 0, to = 200000;
    REQUIRE(ftruncate(file, 76775) == 0, "the file cannot be made");
    long copied = copy_file_range(file, &from, file, &to, 134278, 0);
    REQUIRE(copied == 76775 && lseek(file, 0, SEEK_END) == 276775, "%ld bytes were copied", copied);
    puts("PASS");
    MPI_Finalize();
}
