/* Rank 0 looks at its stdin as a language's runtime does, says so, and adds up the numbers on it, as the argument says. */
#include "testing.h"
#include <sys/stat.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "never|itself|child");
    if (rank == 0) {
        struct stat status;
        REQUIRE(fstat(0, &status) == 0 && !S_ISREG(status.st_mode), "its stdin claims to have a size");
        lseek(0, 0, SEEK_CUR);
        puts("started"), fflush(stdout);
        int number, sum = 0;
        FILE *input = !strcmp(argv[1], "child") ? popen("cat", "r") : stdin;
        while (strcmp(argv[1], "never") && fscanf(input, "%d", &number) == 1) sum += number;
        if (input != stdin) pclose(input);
        printf("sum %d\n", sum);
    }
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
