/* A rank that has had a thread reads one clock a few times in each round, and spins on it in some. In one round its successors take
 * one reading more or fewer, or the same number. No reading leaves the rank. It goes on until there is a file called `stop`. */
#include "testing.h"
#include <pthread.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>

static void *idle(void *nothing) { return nothing; }

__attribute__((noipa)) static void read_clock(const char *clock, int times) {
    struct timeval now;
    while (times--) {
        if (!strcmp(clock, "wtime")) MPI_Wtime();
        else if (!strcmp(clock, "seconds")) time(NULL);
        else gettimeofday(&now, NULL);
    }
}

int main(int argc, char **argv) {
    start(&argc, &argv, 2, "wtime|time-of-day|seconds more|fewer|same");
    pthread_t thread;
    pthread_create(&thread, NULL, idle, NULL), pthread_join(thread, NULL);
    int extra = !strcmp(argv[2], "more") - !strcmp(argv[2], "fewer");
    for (int round = 0; !is_told("stop"); round++) {
        int is_successor = real_pid() != getpid();
        read_clock(argv[1], round == 5 ? 3 + is_successor * extra : round % 10 == 3 ? 1000 : round % 20);
        usleep(1000);
        if (rank == 0 && round == 100) puts("under way");
    }
    return pass("miscounted");
}
