/* Counts for ever, on stdout and in the file `log`. It reads nothing and sends nothing, so it never needs a new receipt. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    FILE *log = fopen("log", "w");
    for (long step = 0;; step++) {
        for (volatile int work = 0; work < 2000000; work++) {}
        fprintf(log, "%ld\n", step), fflush(log);
        printf("%ld\n", step), fflush(stdout);
    }
}
