/* Once told to `go`, rank 0 makes task files, and all ranks claim them by `rename` and delete them.
 * It ends when there is a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>

enum { ROUNDS = 150, TASKS = 4 };

static void make_task(const char *name) {
    int fd = open(name, O_WRONLY | O_CREAT | O_EXCL, 0644);
    REQUIRE(write(fd, "x", 1) == 1 && !close(fd), "cannot make %s", name);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    char task[32], own[32];
    int claimed = 0;
    sprintf(own, "claimed.%d", rank);
    if (rank == 0) puts("ready"), fflush(stdout);
    while (!is_told("go")) usleep(10000);
    for (int round = 0; round < ROUNDS; round++) {
        for (int i = 0; rank == 0 && i < TASKS; i++) sprintf(task, "todo.%d", i), make_task(task);
        MPI_Barrier(MPI_COMM_WORLD);
        for (int i = 0; i < TASKS; i++) {
            sprintf(task, "todo.%d", i);
            if (!rename(task, own)) claimed += !unlink(own);
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    MPI_Allreduce(MPI_IN_PLACE, &claimed, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    REQUIRE(claimed == ROUNDS * TASKS, "%d tasks were claimed", claimed);
    if (rank == 0) puts("all claimed"), fflush(stdout);
    while (!is_told("stop")) usleep(10000);
    return pass("claimed tasks");
}
