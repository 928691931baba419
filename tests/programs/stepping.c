/* In each step rank 0 prints a sum over all ranks, and adds that to `out/history`, until there is a file called `stop`. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    for (int step = 1; !is_told("stop"); step++) {
        int own = step * (rank + 1), sum;
        MPI_Allreduce(&own, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
        usleep(10000);
        if (rank != 0) continue;
        FILE *history = fopen("out/history", "a");
        REQUIRE(history && fprintf(history, "step %d %d\n", step, sum) > 0 && fclose(history) == 0, "no history");
        printf("step %d %d\n", step, sum);
    }
    MPI_Finalize();
}
