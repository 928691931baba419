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
    start(&argc, &argv, 2, "message|relayed|flood|file|line|flush|utime|futimens SECONDS");
    static char buffer[4096];
    int priority;
    /* This one has a receipt, so rank 3 needs rank 0 for its replay. */
    if (IS("relayed") && rank == 0) MPI_Ssend(NULL, 0, MPI_INT, 3, 0, MPI_COMM_WORLD);
    if (rank == 3) MPI_Recv(NULL, 0, MPI_INT, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 0) {
        puts("ready");
        while (access("go", F_OK)) usleep(10000);
        priority = getpriority(PRIO_PROCESS, 0);
        if (IS("utime")) utime("go", &(struct utimbuf){priority, priority});
        if (IS("futimens")) futimens(open("go", O_RDWR), (struct timespec[]){{0, UTIME_OMIT}, {1, priority == 19}});
        if (IS("flush")) setvbuf(stdout, buffer, _IOFBF, sizeof buffer), puts("first");
        if (priority == 19) {
            if (IS("message") || IS("relayed") || IS("flood")) MPI_Send(&priority, 1, MPI_INT, 1, 0, MPI_COMM_WORLD);
            else if (IS("line")) puts("first");
            else if (IS("flush")) fflush(stdout);
            else make("first");
            for (;;) pause();
        }
        MPI_Send(&priority, 1, MPI_INT, IS("relayed") ? 3 : 2, 0, MPI_COMM_WORLD);
        while (IS("flood")) MPI_Send(buffer, sizeof buffer, MPI_CHAR, 2, 0, MPI_COMM_WORLD);
        sleep(atoi(argv[2]));
        make("own");
    } else {
        MPI_Recv(&priority, 1, MPI_INT, IS("relayed") && rank == 2 ? 3 : 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        if (rank == 3) MPI_Send(&priority, 1, MPI_INT, 2, 0, MPI_COMM_WORLD);
        else make(rank == 1 ? "first" : "survivor");
        /* A full log needs their checkpoints. */
        if (IS("flood")) MPI_Barrier(MPI_COMM_WORLD);
    }
    for (;;) pause();
}
