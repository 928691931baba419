/* Rank 0 starts three commands in turn, and waits for none: it ignores SIGCHLD, or reaps in a handler. It sends and receives
 * until rank 1 has seen each go. Then `ready` is made, and the ranks go on until there is a file called `stop`. */
#include "testing.h"
#include <signal.h>
#include <sys/wait.h>

static void reap(int signal) {
    (void)signal;
    while (waitpid(-1, NULL, WNOHANG) > 0) continue;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "ignore|handle");
    if (rank == 0) signal(SIGCHLD, strcmp(argv[1], "ignore") ? reap : SIG_IGN);
    for (int turn = 0; turn < 3; turn++) {
        if (rank == 0) puts("before"), fflush(stdout);
        int child = rank == 0 ? fork() : -1;
        if (child == 0) execlp("sh", "sh", "-c", "sleep 0.2; echo once; echo once >>log", NULL), _exit(1);
        MPI_Bcast(&child, 1, MPI_INT, 0, MPI_COMM_WORLD);
        for (int is_gone = 0; !is_gone; usleep(1000)) {
            if (rank == 1) is_gone = kill(child, 0) != 0;
            MPI_Bcast(&is_gone, 1, MPI_INT, 1, MPI_COMM_WORLD);
        }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (rank == 1) fclose(fopen("ready", "w"));
    while (!is_told("stop")) usleep(1000);
    MPI_Finalize();
}
