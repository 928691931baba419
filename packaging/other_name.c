/* Stands in a wheel, which can hold no link, for mpiexec, mpicc and the like: runs the regrow beside it under its own name. */
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char **argv) {
    char path[PATH_MAX + sizeof "regrow"];
    if (argc > 0 && realpath("/proc/self/exe", path)) {
        strcpy(strrchr(path, '/') + 1, "regrow");
        execv(path, argv);
    }
    perror("regrow: cannot run the regrow command");
    return 127;
}
