/* Times the steps of a program that it is linked with, by a clock that no MPI library can touch.
 *
 * Regrow records MPI_Wtime, so the program's own step times are not evidence. This takes each call of
 * MPI_Wtime as the end of a step, reads the processor's counter, and passes the call on. As rank 0 ends it prints
 *
 *     STEPS count=70000 seconds=15.912 p50_us=211.0 p99_us=373.2 max_ms=6.1
 *
 * The counter reaches no message, so a rank that replays still sends the same bytes.
 */
#include "cycles.h"
#include "stopwatch.h"
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <time.h>

/* Each doubling is cut into 128 bins, so a percentile is within 0.4%. */
enum { FINE = 7, BINS = 64 << FINE };

static uint64_t first, latest, longest, count, bins[BINS];
static double first_seconds;
static int rank;

double stopwatch_clock(long clock) {
    struct timespec now;
    long call = SYS_clock_gettime;
    __asm__ volatile("syscall; nopl 0x77726772(%%rax)" : "+a"(call) : "D"(clock), "S"(&now) : "rcx", "r11", "memory");
    return now.tv_sec + now.tv_nsec / 1e9;
}

double stopwatch_seconds(void) { return stopwatch_clock(CLOCK_MONOTONIC); }

__attribute__((weak)) void stopwatch_step_ended(uint64_t ticks) { (void)ticks; }

static int bin_of(uint64_t ticks) {
    int shift = 63 - __builtin_clzll(ticks | 1 << FINE) - FINE;
    return (shift << FINE) + (ticks >> shift);
}

double stopwatch_percentile(double share) {
    int bin = 0;
    for (uint64_t below = bins[0]; below < share * count;) below += bins[++bin];
    int shift = bin >> FINE ? (bin >> FINE) - 1 : 0;
    return (bin - (shift << FINE) + 0.5) * (1ull << shift);
}

void stopwatch_lap(void) {
    if (!first) {
        PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
        first_seconds = stopwatch_seconds();
        first = latest = real_cycles();
        stopwatch_step_ended(0);
        return;
    }
    uint64_t ticks = real_cycles() - latest;
    latest += ticks, count++, bins[bin_of(ticks)]++;
    if (ticks > longest) longest = ticks;
    stopwatch_step_ended(ticks);
}

__attribute__((destructor)) static void report(void) {
    if (!count || rank) return;
    /* The kernel's clock serves only to find the counter's rate, over the whole run. */
    double tick = (stopwatch_seconds() - first_seconds) / (real_cycles() - first);
    printf("STEPS count=%lu seconds=%.3f p50_us=%.1f p99_us=%.1f max_ms=%.1f\n", count, (latest - first) * tick,
           stopwatch_percentile(0.5) * tick * 1e6, stopwatch_percentile(0.99) * tick * 1e6, longest * tick * 1e3);
}

double MPI_Wtime(void) {
    stopwatch_lap();
#ifdef UNCLOCKED
    return 0;
#else
    return PMPI_Wtime();
#endif
}
