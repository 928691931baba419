/* Writes `result`, which reaches the file only as the program exits. It prints `under way` and waits for a file called
 * `go` before `MPI_Init` if it is `early`, and in an exit handler if it is `closing`. If it is `held`, it prints
 * `joined` and waits for `stop`. With a second argument `abrupt`, an exit handler ends it by its own instruction.
 * It aborts after `MPI_Init` if it is `crashing`, and after `MPI_Finalize` if it is `crashing-last`. */
#include "testing.h"

static void await(const char *line, const char *name) {
    puts(line);
    fflush(stdout);
    while (access(name, F_OK) != 0) usleep(2000);
}

static void await_go(void) { await("under way", "go"); }

static void leave(void) { __asm__ volatile("syscall" : : "a"(231), "D"(0)); }

int main(int argc, char **argv) {
    int own;
    if (argc < 2) return 2;
    if (!strcmp(argv[1], "early")) await_go();
    if (!strcmp(argv[1], "closing")) atexit(await_go);
    if (argc > 2 && !strcmp(argv[2], "abrupt")) atexit(leave);
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &own);
    if (!strcmp(argv[1], "held")) await("joined", "stop");
    if (!strcmp(argv[1], "crashing")) abort();
    MPI_Barrier(MPI_COMM_WORLD);
    if (own == 0) fputs("whole\n", fopen("result", "w"));
    MPI_Finalize();
    if (!strcmp(argv[1], "crashing-last")) abort();
}
