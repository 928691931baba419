/* Threads time their work in parallel regions. It goes on until there is a file called `stop`.
 *
 *   inside   the main thread times one block in each region until there is a file `more`, and then four. It looks for that file
 *            unrecorded, so replay takes more readings. Each block must measure its length, by three clocks, and begin after the reading before it
 *            There is no reading outside regions. In the other cases one follows every third
 *   compared blocks may measure anything, but the reading after a region must not be earlier than the last in it
 *   followed likewise, and one follows every region
 *   late     as `inside`, but the reading after a region comes only after a message
 *   brief    as `followed`, but only one region gets more blocks, and they are of a few microseconds.
 *   sent     it takes 70,000 readings in each region, and sends a digest of them and of the reading that follows */
#include "testing.h"
#include <omp.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>

static long unseen(long number, long first, long second) {
    __asm__ volatile(UNSEEN : "+a"(number) : "D"(first), "S"(second) : "rcx", "r11", "memory");
    return number;
}

static double seconds(struct timespec time) { return time.tv_sec + time.tv_nsec / 1e9; }

static double worked(void) {
    struct timespec time;
    unseen(SYS_clock_gettime, CLOCK_THREAD_CPUTIME_ID, (long)&time);
    return seconds(time);
}

static double reading(int clock) {
    struct timespec time;
    struct rusage usage;
    if (clock == 0) return omp_get_wtime();
    if (clock == 1) return clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time), seconds(time);
    getrusage(RUSAGE_SELF, &usage);
    return ((usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1000000 + usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

static double length = 0.001;

static void time_block(double ended[3], int is_compared) {
    double began[3];
    for (int clock = 0; clock < 3; clock++) began[clock] = reading(clock);
    for (double end = worked() + length; worked() < end;) {}
    for (int clock = 0; clock < 3; clock++) {
        REQUIRE(began[clock] >= ended[clock], "clock %d has run backwards", clock);
        ended[clock] = reading(clock);
        REQUIRE(is_compared || ended[clock] - began[clock] > 0.0009, "by clock %d a block took %f s", clock, ended[clock] - began[clock]);
    }
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "inside|compared|followed|late|brief|sent");
    int is_sent = !strcmp(argv[1], "sent"), is_late = !strcmp(argv[1], "late");
    int is_brief = !strcmp(argv[1], "brief");
    if (is_brief) length = 0.00002;
    int is_followed = is_brief || !strcmp(argv[1], "followed"), is_compared = is_followed || !strcmp(argv[1], "compared");
    uint64_t digest = 0;
    double ended[3] = {0};
    for (int step = 0; step % 5 || !is_told("stop"); step++) {
        double last = 0;
        int grown = is_brief && step != 3 ? 1 : 4;
#pragma omp parallel num_threads(2)
#pragma omp master
        if (rank == 0 && is_sent) {
            for (int count = 0; count < 70000; count++) digest = mix(digest, bits_of(omp_get_wtime()));
        } else if (rank == 0) {
            for (int count = unseen(SYS_access, (long)"more", F_OK) ? 1 : grown; count > 0; count--) time_block(ended, is_compared);
            if (is_compared) last = omp_get_wtime();
        }
        if (is_late) digest = pass_round(digest);
        if (is_followed || (step % 3 == 0 && strcmp(argv[1], "inside"))) {
            double after = omp_get_wtime();
            REQUIRE(after >= last, "the reading after a region is earlier than one in it");
            digest = mix(digest, bits_of(after)), ended[0] = after;
        }
        digest = pass_round(digest);
        if (rank == 0 && step == (is_sent ? 6 : 30)) puts("under way"), fflush(stdout);
    }
    return pass("block timers");
}
