/* Rank 0 prints `line 1`, `line 2` and so on until there is a file `stop`, and then writes how many to `count`. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    long count = 0;
    while (!is_told("stop")) {
        if (rank == 0) printf("line %ld\n", ++count), fflush(stdout);
        REQUIRE(!is_told("abort"), "its last words");
        usleep(2000);
    }
    FILE *file = rank == 0 ? fopen("count", "w") : NULL;
    if (file) fprintf(file, "%ld", count), fclose(file);
    MPI_Finalize();
}
