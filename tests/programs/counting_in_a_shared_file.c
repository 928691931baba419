/* Rank 0 counts as in counting.c. Once there is a file `go`, rank 1 writes far beyond that in the same file. */
#include "testing.h"
#include <fcntl.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    if (rank == 1) {
        while (access("go", F_OK)) usleep(10000);
        int log = open("log", O_WRONLY);
        REQUIRE(pwrite(log, "end\n", 4, 16 << 20) == 4 && close(log) == 0, "cannot write");
        fputs("written\n", stderr);
        while (access("stop", F_OK)) usleep(10000);
        return 0;
    }
    FILE *log = fopen("log", "w");
    for (long step = 0;; step++) {
        for (volatile int work = 0; work < 2000000; work++) {}
        fprintf(log, "%ld\n", step), fflush(log);
        printf("%ld\n", step), fflush(stdout);
    }
}
