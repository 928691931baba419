/* Within each parallel region, all threads print to one log, and the main one prints how long its parts took. */
#include "testing.h"
#include <omp.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    FILE *log = fopen("log", "w");
    setvbuf(log, NULL, _IOLBF, 0);
    for (int step = 0; step < 50; step++) {
#pragma omp parallel num_threads(4)
        for (int part = 0; part < 10; part++) {
            int thread = omp_get_thread_num();
            double began = thread == 0 ? omp_get_wtime() : 0;
            usleep(100);
            fprintf(log, "%d %d %d %.6f\n", step, thread, part, thread == 0 ? omp_get_wtime() - began : 0);
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    puts("ready");
    while (!is_told("stop")) usleep(10000);
    return pass("logged_timings");
}
