/* Holds each reading of a clock against the kernel's own, just before and just after it. No interval may be off by
 * more than the resolution that the clock reports: neither in a fast loop that sends, nor while the program spins.
 * No reading may be from the future, and no interval of the loop may be zero.
 *
 * Some intervals may be off by a microsecond only: those of a program that seldom reads a clock, and with the argument
 * `exact` all of them. Even in a fast loop, a sleep or a spin must last as long as the program asked, and show it. */
#include "testing.h"
#include <sys/syscall.h>
#include <time.h>

enum { STEPS = 1000, SPINS = 20000, RARE = 10 };

/* For the rounding of doubles. */
static const double ROUNDING = 1e-8, EXACT = 1e-6;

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

static void work(double duration) {
    for (double end = true_time() + duration; true_time() < end;) {}
}

static Reading take_after_step(double (*clock)(void)) {
    pass_round(0);
    return take(clock);
}

static void wait_in_a_fast_loop(int step) {
    static const long WAIT = 300000;
    Reading first = take_after_step(monotonic);
    struct timespec wait = {0, WAIT};
    if (step % 3 == 0) {
        while (nanosleep(&wait, &wait)) {}
    } else if (step % 3 == 1) {
        long deadline = (long)(first.shown * 1e9) + WAIT;
        wait = (struct timespec){deadline / 1000000000, deadline % 1000000000};
        while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &wait, NULL)) {}
    } else {
        int readings = 0;
        while (monotonic() < first.shown + WAIT / 1e9) readings += true_time() > first.after + WAIT / 1e9;
        REQUIRE(readings < 1000, "a spin went on for %d readings after its time", readings);
    }
    Reading last = take(monotonic);
    REQUIRE(last.shown - first.shown > WAIT / 1e9 - ROUNDING, "wait %d shows %g s", step, last.shown - first.shown);
    REQUIRE(step % 3 == 2 || last.after - first.before > WAIT / 1e9 - EXACT, "wait %d ended early", step);
}

/* `origin` is an exact reading. */
static void examine(const char *name, double (*clock)(void), double resolution, Reading origin) {
    Reading reading = take(clock);
    for (uint64_t step = 0, digest = 0; step < STEPS; step++) {
        work(digest & 1 ? 300e-6 : 200e-6);
        Reading earlier = reading;
        reading = check(name, clock, resolution, reading);
        REQUIRE(reading.shown > earlier.shown, "%s shows an interval of %g s", name, reading.shown - earlier.shown);
        double ahead = reading.shown - origin.shown - (reading.after - origin.before);
        REQUIRE(ahead <= ROUNDING, "%s is %g s ahead", name, ahead);
        digest = pass_round(digest);
    }
    for (int spin = 0; spin < SPINS; spin++) reading = check(name, clock, resolution, reading);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "exact|ticking");
    struct timespec resolution;
    clock_getres(CLOCK_MONOTONIC, &resolution);
    double coarsest = strcmp(argv[1], "exact") ? 0.07 : EXACT;
    REQUIRE(seconds(resolution) <= coarsest && MPI_Wtick() <= coarsest, "the resolution is %g s", MPI_Wtick());

    Reading origins[2] = {take(monotonic), take(MPI_Wtime)};
    for (int operation = 0; operation < RARE; operation++) {
        Reading first = take(MPI_Wtime);
        for (int step = 0; step <= operation; step++) pass_round(0);
        check("one operation", MPI_Wtime, EXACT, first);
    }
    examine("clock_gettime", monotonic, seconds(resolution), origins[0]);
    examine("MPI_Wtime", MPI_Wtime, MPI_Wtick(), origins[1]);
    for (int step = 0; step < STEPS / 10; step++) {
        for (int more = 0; more < 10; more++) take_after_step(monotonic);
        wait_in_a_fast_loop(step);
    }
    return pass("intervals");
}
