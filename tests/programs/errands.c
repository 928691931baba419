/* Rank 0 runs each of the scripts `errand-0`, `errand-1`, ... as it appears, and then says so on stderr. */
#include "testing.h"

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    for (int next = 0; !is_told("stop"); usleep(20000)) {
        char name[32], command[96];
        sprintf(name, "errand-%d", next);
        if (rank != 0 || access(name, F_OK)) continue;
        sprintf(command, "bash %s", name);
        REQUIRE(system(command) == 0, "the command has failed");
        fprintf(stderr, "errand-%d is done\n", next++);
    }
    MPI_Finalize();
}
