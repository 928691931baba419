/* Prints what a replay will not: with `threads`, a line from each thread in an order that differs in a successor, with `midway`,
 * the first of those, and with `handler`, a line about SIGTERM. With a second argument it gives stdout a buffer.
 * It goes on until there is a file called `stop`. */
#include "testing.h"
#include <omp.h>
#include <signal.h>
#include <sys/syscall.h>

static void complain(int number) {
    printf("caught signal %d\n", number);
    signal(number, SIG_DFL);
    raise(number);
}

int main(int argc, char **argv) {
    static char buffer[4096];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    if (argc > 2) setvbuf(stdout, buffer, _IOFBF, sizeof buffer);
    if (!strcmp(argv[1], "handler")) signal(SIGTERM, complain);
    int turns = !strcmp(argv[1], "threads") ? 2 : !strcmp(argv[1], "midway");
    if (turns > 0) {
        int first = real_pid() != getpid();
#pragma omp parallel num_threads(2)
        for (int turn = 0; turn < turns; turn++) {
            if (omp_get_thread_num() == (first + turn) % 2) printf("thread %d\n", omp_get_thread_num());
#pragma omp barrier
        }
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) fclose(fopen("ready", "w"));
    while (!is_told("stop")) usleep(10000);
    puts("the model has come to its end");
    return MPI_Finalize();
}
