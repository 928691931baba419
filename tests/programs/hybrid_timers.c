/* Times its work as hybrid models do: around each parallel loop, in each thread, and in each block of a dynamic loop.
 * It sends the first of those timings. It goes on until there is a file called `stop`. */
#include "testing.h"
#include <math.h>
#include <omp.h>

enum { THREADS = 3, ROWS = 24, COLUMNS = 2000 };

static double field[ROWS][COLUMNS], in_threads[THREADS], in_blocks[THREADS];

static void relax(int row) {
    for (int column = 1; column < COLUMNS; column++) field[row][column] = sqrt(field[row][column - 1] + row + 1);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    uint64_t digest = 0;
    for (int step = 0; step % 5 || !is_told("stop"); step++) {
        double began = MPI_Wtime();
#pragma omp parallel num_threads(THREADS)
        {
            double entered = omp_get_wtime();
#pragma omp for schedule(static)
            for (int row = 0; row < ROWS; row++) relax(row);
#pragma omp for schedule(dynamic)
            for (int row = 0; row < ROWS; row++) {
                double taken = omp_get_wtime();
                relax(row);
                in_blocks[omp_get_thread_num()] += omp_get_wtime() - taken;
            }
            in_threads[omp_get_thread_num()] += omp_get_wtime() - entered;
        }
        digest = pass_round(mix(mix(digest, bits_of(MPI_Wtime() - began)), bits_of(field[1][COLUMNS - 1])));
        if (rank == 0 && step % 10 == 0) printf("step %d\n", step), fflush(stdout);
        usleep(2000);
    }
    REQUIRE(in_blocks[0] <= in_threads[0], "the blocks took longer than their regions");
    return pass("hybrid timers");
}
