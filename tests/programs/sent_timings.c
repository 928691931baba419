/* Reads every kind of clock so often that they tick, and sends each reading on. A replay that is shown another halts the job.
 * OpenMP threads read clocks meanwhile. It goes on until there is a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <omp.h>
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/times.h>
#include <time.h>

/* More readings than fit between the numbers of two waits. */
enum { ONE_WAY = 70000, STEPS = 200 };

static uint64_t read_clocks(uint64_t digest) {
    static double before[16];
    struct timeval day;
    struct rusage usage;
    struct tms used;
    gettimeofday(&day, NULL);
    getrusage(RUSAGE_SELF, &usage);
    double ticks = times(&used);
    double readings[] = {
        MPI_Wtime(), omp_get_wtime(), day.tv_sec + day.tv_usec / 1e6, time(NULL), clock(), ticks, used.tms_utime,
        usage.ru_utime.tv_sec + usage.ru_utime.tv_usec / 1e6, usage.ru_stime.tv_sec + usage.ru_stime.tv_usec / 1e6,
    };
    for (size_t which = 0; which < sizeof readings / sizeof *readings; which++) {
        REQUIRE(readings[which] >= before[which], "clock number %zu ran backwards", which);
        digest = mix(digest, bits_of(before[which] = readings[which]));
    }
    return mix(digest, usage.ru_nvcsw);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    uint64_t digest = 0;
    for (int sent = 0; sent < ONE_WAY && rank < 2; sent++) {
        double now = rank == 0 ? MPI_Wtime() : 0;
        if (rank == 0) MPI_Send(&now, 1, MPI_DOUBLE, 1, 1, MPI_COMM_WORLD);
        else MPI_Recv(&now, 1, MPI_DOUBLE, 0, 1, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        digest = mix(digest, bits_of(now));
    }
    for (int round = 0; round < 2 || !is_told("stop"); round++) {
        for (int step = 0; step < STEPS; step++) {
            digest = read_clocks(digest);
            digest = pass_round(digest);
        }
#pragma omp parallel num_threads(2)
        for (int reading = 0; reading < 10; reading++) omp_get_wtime();
        digest = pass_round(mix(digest, bits_of(MPI_Wtick())));
        if (rank == 0 && round == 1) puts("under way"), fflush(stdout);
    }
    return pass("sent timings");
}
