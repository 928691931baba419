/* Lifts its own limit on the stack as it starts, as many models do, and then has an automatic array of 200 MiB. */
#include <mpi.h>
#include <stdio.h>
#include <sys/resource.h>

static __attribute__((noinline)) double work(long cells) {
    volatile double field[cells];
    double sum = 0;
    for (long at = cells - 1; at >= 0; at--) field[at] = 1, sum += field[at];
    return sum;
}

int main(int argc, char **argv) {
    struct rlimit limit;
    getrlimit(RLIMIT_STACK, &limit);
    limit.rlim_cur = limit.rlim_max;
    if (setrlimit(RLIMIT_STACK, &limit)) return 9;
    MPI_Init(&argc, &argv);
    printf("sum %.0f\n", work(25 << 20));
    return MPI_Finalize();
}
