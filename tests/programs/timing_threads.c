/* Threads read MPI_Wtime without pause, while the main thread communicates and reads it too. */
#include "testing.h"

#include <pthread.h>
#include <stdatomic.h>

enum { THREADS = 2 };
static atomic_int is_over, ran_backwards;

static void *keep_time(void *unused) {
    for (double last = 0; !is_over; usleep(50)) {
        double now = MPI_Wtime();
        if (now < last) ran_backwards = 1;
        last = now;
    }
    return unused;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "ROUNDS");
    pthread_t threads[THREADS];
    for (int i = 0; i < THREADS; i++) pthread_create(&threads[i], NULL, keep_time, NULL);

    /* The main thread's readings go into its messages, so replay must repeat them exactly. */
    uint64_t digest = rank;
    Length length = length_of(argv[1], 1);
    for (long round = 1; has_more(&length, round - 1); round++) {
        digest = pass_round(mix(digest, bits_of(MPI_Wtime())));
        usleep(1000);
        report_progress(round, length.least);
    }
    is_over = 1;
    for (int i = 0; i < THREADS; i++) pthread_join(threads[i], NULL);
    REQUIRE(!ran_backwards, "a thread saw time run backwards");
    return pass("timing threads");
}
