/* Prints `under way` unless it is `silent`, makes `waiting`,
 * and calls `MPI_Init` only once there is a file called `go`. It then makes `joined`, and ends once
 * there is one called `stop`. With `child`, it first asks a child whether `joined` exists. With `shared`, it ends by
 * reading two bytes from its stdin, and writing to descriptor 3, which it closes. With `lent`, it writes to that
 * descriptor before it makes `joined`. */
#include "testing.h"

int main(int argc, char **argv) {
    if (argc != 2) return 2;
    int has_seen = !strcmp(argv[1], "child") && system("test -e joined") == 0;
    if (strcmp(argv[1], "silent")) puts("under way");
    fflush(stdout);
    fclose(fopen("waiting", "w"));
    while (access("go", F_OK) != 0) usleep(2000);
    start(&argc, &argv, 1, "plain|child|shared|HOW");
    if (!strcmp(argv[1], "lent")) REQUIRE(write(3, "b\n", 2) == 2 && close(3) == 0, "a file is missing");
    fclose(fopen("joined", "w"));
    while (access("stop", F_OK) != 0) usleep(2000);
    char line[2];
    if (!strcmp(argv[1], "shared"))
        REQUIRE(read(0, line, 2) == 2 && write(3, "b\n", 2) == 2 && close(3) == 0, "a file is missing");
    printf("seen %d\n", has_seen);
    MPI_Finalize();
}
