/* Writes `part.RANK`, and exits with its rank. */
#include "testing.h"

int main(int argc, char **argv) {
    char name[32];
    start(&argc, &argv, 1, "HOW");
    sprintf(name, "part.%d", rank);
    FILE *part = fopen(name, "w");
    REQUIRE(part && fputs("part\n", part) >= 0 && fclose(part) == 0, "%s cannot be written", name);
    MPI_Finalize();
    return rank;
}
