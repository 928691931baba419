/* Rank 1 keeps writing `out/log`. Rank 0 waits to be told to `keep` an `out/old/log`, or to `remove` it. */
#include "testing.h"

#include <sys/stat.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    FILE *log = rank == 1 ? fopen("out/log", "w") : NULL;
    if (rank == 0) {
        mkdir("out/old", 0777), fclose(fopen("out/old/log", "w"));
        while (access("keep", F_OK) != 0 && access("remove", F_OK) != 0) usleep(5000);
        if (access("remove", F_OK) == 0) unlink("out/old/log");
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) puts("ready"), fflush(stdout);
    for (; !is_told("stop"); usleep(5000))
        if (log) fputs("line\n", log), fflush(log);
    MPI_Finalize();
}
