/* Ten timers of equal length are read at one place, in no fixed order, with a send after each. Each total must be within 5%
 * of the kernel's. */
#include "testing.h"
#include <sys/syscall.h>
#include <time.h>

enum { KINDS = 10, SECONDS = 20 };

/* It bypasses the C library, so nothing can stand in for it. */
static double truth(void) {
    struct timespec now;
    long number = SYS_clock_gettime;
    __asm__ volatile("syscall" : "+a"(number) : "D"(CLOCK_MONOTONIC), "S"(&now) : "rcx", "r11", "memory");
    return now.tv_sec + now.tv_nsec / 1e9;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    static double least[KINDS], shown[KINDS], most[KINDS];
    double until = truth() + SECONDS;
    for (int step = 0, goes_on = 1; goes_on; step++) {
        int kind = (mix(step, 1) >> 40) % KINDS;
        double before = truth(), began = MPI_Wtime(), first = truth(), last;
        while ((last = truth()) < first + 200e-6) {}
        shown[kind] += MPI_Wtime() - began;
        least[kind] += last - first, most[kind] += truth() - before;
        goes_on = pass_round(last < until) == mix(1, 1) && last < until;
    }
    for (int kind = 0; kind < KINDS; kind++)
        REQUIRE(0.95 * least[kind] < shown[kind] && shown[kind] < 1.05 * most[kind], "timer %d shows %.4f s for %.4f to %.4f",
                kind, shown[kind], least[kind], most[kind]);
    return pass("shared timers");
}
