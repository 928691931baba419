/* One rank maps `input`, which holds ones, from when there is a file `go`. Once there is one called `stop` it goes on:
 *
 *   shared   reads it
 *   split    likewise, and has protected its middle meanwhile
 *   stored   reads a private mapping, into whose first page it had stored what was there
 *   dropped  likewise, after giving back all other pages
 *   covered  likewise, after giving back that page too
 *   grown    maps its second half too, by mremap
 *
 * It prints the first byte and the last. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>
#include <sys/mman.h>

enum { PAGE = 4096 };
static const char *how;
static int is(const char *name) { return !strcmp(how, name); }

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "HOW");
    how = argv[1];
    puts("awaiting go"), fflush(stdout);
    while (!is_told("go")) usleep(2000);
    int file = open("input", O_RDONLY), stores = is("stored") || is("dropped") || is("covered");
    size_t len = lseek(file, 0, SEEK_END), mapped = is("grown") ? len / 2 : len;
    char *bytes = mmap(NULL, mapped, PROT_READ | (stores ? PROT_WRITE : 0), stores ? MAP_PRIVATE : MAP_SHARED, file, 0);
    close(file);
    if (stores) *(volatile char *)bytes = 1;
    if (is("split")) mprotect(bytes + len / 2, PAGE, PROT_NONE);
    puts("awaiting stop"), fflush(stdout);
    while (!is_told("stop")) usleep(2000);
    if (is("dropped")) madvise(bytes + PAGE, len - PAGE, MADV_DONTNEED);
    if (is("covered")) madvise(bytes, len, MADV_DONTNEED);
    if (is("grown")) bytes = mremap(bytes, mapped, len, MREMAP_MAYMOVE);
    printf("sees %d %d\n", bytes[0], bytes[len - 1]);
    return MPI_Finalize();
}
