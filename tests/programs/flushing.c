/* Rank 0 leaves a line in the buffer of its stdout. A handler of SIGTERM flushes that, and waits to be killed. */
#include "testing.h"
#include <signal.h>

static void flush_and_wait(int number) {
    (void)number;
    fflush(stdout);
    for (;;) pause();
}

int main(int argc, char **argv) {
    static char buffer[4096];
    start(&argc, &argv, 0, "");
    setvbuf(stdout, buffer, _IOFBF, sizeof buffer);
    signal(SIGTERM, flush_and_wait);
    if (rank == 0) printf("buffered\n"), fputs("ready\n", stderr);
    while (!is_told("stop")) usleep(10000);
    return pass("flushing");
}
