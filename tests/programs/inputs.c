/* Rank 0 has `input` from when there is a file called `go`, and adds up its bytes once there is one called `stop`.
 *
 *   read      it is open for reading
 *   writable  and for writing, as Fortran opens every file
 *   locked    for reading, with a shared lock, as HDF5 opens it
 *   mapped    it is mapped, and its descriptor closed
 *   updated   rank 0 writes its first byte */
#include "testing.h"
#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>

static const char *how;
static int is(const char *name) { return !strcmp(how, name); }

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "HOW");
    how = argv[1];
    puts("awaiting go"), fflush(stdout);
    while (!is_told("go")) usleep(2000);
    int file = open("input", is("writable") || is("updated") ? O_RDWR : O_RDONLY);
    size_t len = lseek(file, 0, SEEK_END), sum = 0;
    unsigned char *bytes = is("mapped") ? mmap(NULL, len, PROT_READ, MAP_SHARED, file, 0) : NULL;
    if (is("mapped")) close(file);
    if (is("locked")) REQUIRE(flock(file, LOCK_SH) == 0, "no lock");
    if (is("updated")) REQUIRE(pwrite(file, "\2", 1, 0) == 1, "the write failed");
    MPI_Barrier(MPI_COMM_WORLD);
    puts("awaiting stop"), fflush(stdout);
    while (!is_told("stop")) usleep(2000);
    if (!bytes) REQUIRE(pread(file, bytes = malloc(len), len, 0) == (ssize_t)len, "the input cannot be read");
    for (size_t at = 0; at < len; at++) sum += bytes[at];
    printf("sum %zu\n", sum);
    return MPI_Finalize();
}
