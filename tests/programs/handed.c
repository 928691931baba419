/* Writes `next`, and calls `MPI_Init` once there is a file called `go`. It then writes a number to `joined`, and prints
 * that once there is one called `stop`. With `bytes`, it reads the number. With `link`, it prints through a link to its stdout. */
#include "testing.h"

int main(int argc, char **argv) {
    if (argc != 2) return 2;
    const char *how = argv[1];
    int run = 0;
    int is_linked = !strcmp(how, "link");
    if (is_linked) REQUIRE(symlink("/dev/stdout", "log") == 0, "the link cannot be made");
    FILE *out = is_linked ? fopen("log", "w") : stdout;
    if (is_linked) unlink("log");
    FILE *next = fopen("next", "w");
    fprintf(next, "%d\n", run + 2);
    fclose(next);
    fprintf(out, "stack at %p\nunder way\n", (void *)&run);
    fflush(out);
    while (access("go", F_OK) != 0) usleep(2000);
    start(&argc, &argv, 1, "bytes|link|plain");
    if (!strcmp(how, "bytes")) REQUIRE(read(0, &run, 3) == 3, "stdin is empty");
    FILE *joined = fopen("joining", "w");
    REQUIRE(fprintf(joined, "%d\n", run) > 0 && !fclose(joined) && !rename("joining", "joined"), "no file");
    while (access("stop", F_OK) != 0) usleep(2000);
    fprintf(out, "run %d\n", run);
    MPI_Finalize();
}
