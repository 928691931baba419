/* Learns the number of its run from its script, writes the next into `next`, and prints its own once there is a file
 * called `stop`. With `late`, it reads the number only then. With `link`, it prints through a link to its stdout.
 * It calls `MPI_Init` only after it has written `next`, once there is a file called `go`, and then makes `joined`. */
#include "testing.h"

int main(int argc, char **argv) {
    if (argc != 2) return 2;
    const char *how = argv[1];
    int run = 0;
    if (!strcmp(how, "variable")) run = atoi(getenv("RUN"));
    if (!strcmp(how, "stdin")) REQUIRE(scanf("%d", &run) == 1, "stdin is empty");
    if (!strcmp(how, "bytes")) REQUIRE(read(0, &run, 3) == 3, "stdin is empty");
    if (how[0] == '/') REQUIRE(fread(&run, 1, 1, fopen(how, "r")) == 1, "%s is empty", how);
    int is_linked = !strcmp(how, "link");
    if (is_linked) REQUIRE(symlink("/dev/stdout", "log") == 0, "the link cannot be made");
    FILE *out = is_linked ? fopen("log", "w") : stdout;
    if (is_linked) unlink("log");
    FILE *next = fopen("next", "w");
    fprintf(next, "%d\n", run + 2);
    fclose(next);
    /* Where the stack is depends on the length of the environment. */
    fprintf(out, "stack at %p\nunder way\n", (void *)&run);
    fflush(out);
    while (access("go", F_OK) != 0) usleep(2000);
    start(&argc, &argv, 1, "variable|stdin|late|bytes|link|plain|PATH");
    fclose(fopen("joined", "w"));
    while (access("stop", F_OK) != 0) usleep(2000);
    if (!strcmp(how, "late")) REQUIRE(scanf("%d", &run) == 1, "stdin is empty");
    fprintf(out, "run %d\n", run);
    MPI_Finalize();
}
