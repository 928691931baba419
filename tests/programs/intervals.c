/* Holds each reading of a clock against the kernel's own, just before and just after it. No interval may be off by
 * more than the resolution that the clock reports: neither in a fast loop that sends, nor while the program spins. */
#include "testing.h"
#include <sys/syscall.h>
#include <time.h>

enum { STEPS = 1000, SPINS = 20000 };

/* For the rounding of doubles. */
static const double ROUNDING = 1e-8;

typedef struct {
    double before, shown, after;
} Reading;

static double seconds(struct timespec time) { return time.tv_sec + time.tv_nsec / 1e9; }

/* It bypasses the C library, so nothing can stand in for it. */
static double true_time(void) {
    struct timespec now;
    long number = SYS_clock_gettime;
    __asm__ volatile("syscall" : "+a"(number) : "D"(CLOCK_MONOTONIC), "S"(&now) : "rcx", "r11", "memory");
    return seconds(now);
}

static double monotonic(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return seconds(now);
}

static Reading take(double (*clock)(void)) {
    double before = true_time(), shown = clock();
    return (Reading){before, shown, true_time()};
}

/* Returns a new reading, having checked the interval since `first`. */
static Reading check(const char *name, double (*clock)(void), double resolution, Reading first) {
    Reading last = take(clock);
    double shown = last.shown - first.shown, least = last.before - first.after, most = last.after - first.before;
    REQUIRE(least - resolution - ROUNDING <= shown && shown <= most + resolution + ROUNDING,
            "%s shows %.3f us for %.3f to %.3f, and its resolution is %.3f", name, shown * 1e6, least * 1e6, most * 1e6,
            resolution * 1e6);
    return last;
}

static void examine(const char *name, double (*clock)(void), double resolution) {
    REQUIRE(resolution <= 1e-6, "%s has a resolution of %g s", name, resolution);
    Reading reading = take(clock);
    for (uint64_t step = 0, digest = 0; step < STEPS; step++) {
        for (double end = true_time() + (digest & 1 ? 300e-6 : 200e-6); true_time() < end;) {}
        reading = check(name, clock, resolution, reading);
        digest = pass_round(digest);
    }
    for (int spin = 0; spin < SPINS; spin++) reading = check(name, clock, resolution, reading);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    struct timespec resolution;
    clock_getres(CLOCK_MONOTONIC, &resolution);
    examine("clock_gettime", monotonic, seconds(resolution));
    examine("MPI_Wtime", MPI_Wtime, MPI_Wtick());
    return pass("intervals");
}
