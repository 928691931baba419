/* Passes a number round until there is a file `stop`, or a file `crash`. Then every rank crashes as its argument says. */
#include "testing.h"

#include <signal.h>
#include <sys/resource.h>

static long *depths;

static long recurse(long depth) {
    volatile char frame[4096];
    frame[0] = 1;
    return depth < 0 ? 0 : recurse(depth + 1) + frame[0];
}

static void report(int number) {
    fputs("severe error\n", stderr);
    signal(number, SIG_DFL);
    raise(number);
}

static void flood(const char *how) {
    if (strcmp(how, "abort") == 0) abort();
    if (strcmp(how, "overflow") == 0) recurse(0);
    *(volatile long *)depths[1] = 1;
}

int main(int argc, char **argv) {
    struct rlimit stack = {8 << 20, 8 << 20};
    setrlimit(RLIMIT_STACK, &stack);
    if (argc > 1 && strcmp(argv[1], "overflow") == 0) signal(SIGSEGV, report);
    depths = calloc(1 << 20, sizeof *depths);
    depths[700000] = 4711;
    start(&argc, &argv, 1, "null|abort|overflow");
    for (uint64_t digest = 0; !is_told("stop"); usleep(5000)) {
        digest = pass_round(digest);
        if (is_told("crash")) flood(argv[1]);
    }
    return pass("day_twelve");
}
