/* Prints the longest step of each clock between two rounds, in seconds, and how far the ranks' `MPI_Wtime` are apart at the end.
 * A second thread, whose readings are not recorded, does the same. It goes on until there is a file called `stop`. */
#include "testing.h"
#include <pthread.h>
#include <stdatomic.h>
#include <time.h>

enum { CLOCKS = 4 };
static atomic_int is_over;

static double now(int clock) {
    static const clockid_t IDS[] = {CLOCK_REALTIME, CLOCK_MONOTONIC, CLOCK_BOOTTIME};
    struct timespec time;
    if (clock == CLOCKS - 1) return MPI_Wtime();
    clock_gettime(IDS[clock], &time);
    return time.tv_sec + time.tv_nsec * 1e-9;
}

static void step(int clock, double *last, double *longest) {
    double time = now(clock);
    REQUIRE(time >= *last, "a clock has run backwards");
    if (*last && time - *last > *longest) *longest = time - *last;
    *last = time;
}

static void *watch(void *longest) {
    for (double last = 0; !is_over; usleep(1000)) step(1, &last, longest);
    return NULL;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    double last[CLOCKS] = {0}, longest[CLOCKS + 1] = {0}, ends[2];
    pthread_t thread;
    pthread_create(&thread, NULL, watch, longest + CLOCKS);
    for (int round = 0, is_last = 0; !is_last; round++) {
        is_last = is_told("stop");
        usleep(1000);
        for (int clock = 0; clock < CLOCKS; clock++) step(clock, last + clock, longest + clock);
        if (rank == 0 && round == 10) puts("under way");
    }
    is_over = 1;
    pthread_join(thread, NULL);
    MPI_Barrier(MPI_COMM_WORLD);
    ends[0] = MPI_Wtime(), ends[1] = -ends[0];
    MPI_Allreduce(MPI_IN_PLACE, ends, 2, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    if (rank == 0) printf("%f %f %f %f %f %f\n", longest[0], longest[1], longest[2], longest[3], longest[4], ends[0] + ends[1]);
    return MPI_Finalize();
}
