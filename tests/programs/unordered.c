/* Sends on what threads decide in a way that is not recorded. It goes on until there is a file called `stop`. */
#include "testing.h"
#include <omp.h>
#include <pthread.h>

static void *read_clock(void *time) { return *(double *)time = omp_get_wtime(), NULL; }

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "lock|clock");
    omp_lock_t lock;
    omp_init_lock(&lock);
    uint64_t digest = 0;
    for (long step = 0; step % 5 || !is_told("stop"); step++) {
        double value = 0;
        pthread_t thread;
        if (!strcmp(argv[1], "clock")) pthread_create(&thread, NULL, read_clock, &value), pthread_join(thread, NULL);
#pragma omp parallel num_threads(4) if (!strcmp(argv[1], "lock"))
        {
            usleep(mix(real_cycles(), 0) % 300);
            omp_set_lock(&lock), value = value / 3 + omp_get_thread_num(), omp_unset_lock(&lock);
        }
        digest = pass_round(mix(digest, bits_of(value)));
        if (rank == 0) printf("step %ld %" PRIx64 "\n", step, digest), fflush(stdout);
    }
    return MPI_Finalize();
}
