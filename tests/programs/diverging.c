/* Rank 0 prints its priority, which is not recorded, once there is a file called `go`. If that is not 19 it first sends it to rank 1,
 * which writes it to `result`. */
#include "testing.h"
#include <sys/resource.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    int priority;
    if (rank == 0) {
        puts("ready");
        while (access("go", F_OK)) usleep(10000);
        priority = getpriority(PRIO_PROCESS, 0);
        if (priority != 19) MPI_Send(&priority, 1, MPI_INT, 1, 0, MPI_COMM_WORLD), sleep(2);
        printf("priority %2d\n", priority);
    } else {
        MPI_Recv(&priority, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        FILE *result = fopen("result", "w");
        fprintf(result, "%d\n", priority), fclose(result);
    }
    for (;;) pause();
}
