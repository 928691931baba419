/* Reads each file that is named. It then writes the first and replaces the second, and waits for a file called `stop`. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, argc - 1, "");
    for (int at = 1; at < argc; at++) {
        /* Fortran opens every file for writing too. */
        FILE *file = fopen(argv[at], at % 2 ? "r+" : "r");
        REQUIRE(file && fgetc(file) != EOF && !fclose(file), "%s cannot be read", argv[at]);
    }
    FILE *counter = fopen(argv[1], "r+");
    REQUIRE(fputs("2", counter) > 0 && !fclose(counter), "the counter cannot be written");
    char draft[999];
    sprintf(draft, "%s.new", argv[2]);
    FILE *pointer = fopen(draft, "w");
    REQUIRE(fputs("2", pointer) > 0 && !fclose(pointer) && !rename(draft, argv[2]), "the pointer cannot be replaced");
    puts("awaiting stop"), fflush(stdout);
    while (!is_told("stop")) usleep(2000);
    return MPI_Finalize();
}
