/* Writes `part.RANK`, and exits with its rank. With `by-rank`, rank 1 first reads `final`, once there is a file `go`. */
#include "testing.h"

int main(int argc, char **argv) {
    char name[32];
    start(&argc, &argv, 1, "HOW");
    sprintf(name, "part.%d", rank);
    FILE *part = fopen(name, "w");
    REQUIRE(part && fputs("part\n", part) >= 0 && fclose(part) == 0, "%s cannot be written", name);
    MPI_Finalize();
    if (rank == 1 && !strcmp(argv[1], "by-rank")) {
        while (access("go", F_OK) != 0) usleep(2000);
        fclose(fopen("final", "r"));
        fclose(fopen("moved", "w"));
    }
    return rank;
}
