/* Keeps a file open until `go` is there, and then uses it. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    int is_log = !strcmp(argv[1], "log"), lines = 0;
    FILE *file = is_log ? freopen("log", "w", stdout) : fopen("forcing", "r");
    if (is_log) fputs("begun\n", file), fflush(file);
    fputs("ready\n", stderr);
    while (access("/var/tmp/go", F_OK)) sleep(1);
    if (is_log) {
        fprintf(stderr, "done %d\n", system("date; true"));
    } else {
        char line[99];
        struct stat status;
        /* Python's read() does this, and ignores an error. */
        if (!strcmp(argv[1], "fstat")) fstat(fileno(file), &status);
        while (fgets(line, sizeof line, file)) lines++;
        fprintf(stderr, "done %d\n", lines);
    }
    MPI_Finalize();
}
