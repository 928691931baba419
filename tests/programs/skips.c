/* Rank 0 does something if its priority, which is not recorded, is 19, and then waits to be killed. Its successor does otherwise.
 * That sends to rank 2, which writes `survivor`, and after some seconds it writes `own`. */
#include "testing.h"
#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <utime.h>

#define IS(name) !strcmp(argv[1], name)

static void make(const char *name) { close(creat(name, 0600)); }

int main(int argc, char **argv) {
    start(&argc, &argv, 2, "message|file|utime|futimens SECONDS");
    int priority;
    if (rank == 0) {
        puts("ready");
        while (access("go", F_OK)) usleep(10000);
        priority = getpriority(PRIO_PROCESS, 0);
        if (IS("utime")) utime("go", &(struct utimbuf){priority, priority});
        if (IS("futimens")) futimens(open("go", O_RDWR), (struct timespec[]){{0, UTIME_OMIT}, {1, priority == 19}});
        if (priority == 19) {
            if (IS("message")) MPI_Send(&priority, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
            else make("first");
            for (;;) pause();
        }
        MPI_Send(&priority, 1, MPI_INT, 2, 0, MPI_COMM_WORLD);
        sleep(atoi(argv[2]));
        make("own");
    } else {
        MPI_Recv(&priority, 1, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        make(rank == 1 ? "first" : "survivor");
    }
    for (;;) pause();
}
