/* A held run with OpenMP. Its second thread begins at once, or with `late` only when there is a file `threads`. */
#include "testing.h"
#include <omp.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "early|late");
    int threads = 0, was_told = 0;
    while (!is_told("stop")) {
        usleep(2000);
        int is_news = !was_told && (was_told = is_told("threads"));
        if (!threads && (was_told || !strcmp(argv[1], "early"))) {
#pragma omp parallel num_threads(2) reduction(+ : threads)
            threads++;
            printf("%d threads\n", threads);
        }
        if (is_news) puts("told");
        fflush(stdout);
    }
    return pass("bound");
}
