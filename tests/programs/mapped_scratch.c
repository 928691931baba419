/* Maps files that have no name, or lose it, and changes them through their descriptors until there is a file called
 * `stop`. Each mapping must show each change. */
#include "testing.h"
#include <fcntl.h>
#include <sys/mman.h>

enum { FILES = 4 };

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    int files[FILES + 1];
    volatile long *mapped[FILES + 1], first = -1;
    for (int at = 0; at <= FILES; at++) {
        int is_unlinked_first = at & 2;
        files[at] = open("scratch", O_RDWR | O_CREAT | O_EXCL, 0644);
        REQUIRE(write(files[at], (void *)&first, sizeof first) == sizeof first, "the file cannot be written");
        if (is_unlinked_first) unlink("scratch");
        mapped[at] = mmap(NULL, 4096, PROT_READ, at & 1 ? MAP_PRIVATE : MAP_SHARED, files[at], 0);
        if (!is_unlinked_first) unlink("scratch");
    }
    /* Only its mapping keeps the last. */
    close(files[FILES]);
    for (long round = 0; access("stop", F_OK) != 0; round++) {
        for (int at = 0; at < FILES; at++) {
            REQUIRE(pwrite(files[at], &round, sizeof round, 0) == sizeof round, "the file cannot be written");
            REQUIRE(*mapped[at] == round, "mapping %d shows %ld in round %ld", at, *mapped[at], round);
        }
        REQUIRE(*mapped[FILES] == first, "the closed file has changed");
        if (round == 20) puts("under way"), fflush(stdout);
        usleep(2000);
    }
    MPI_Finalize();
}
