/* Works until it is told to stop, and leaves from its handler of SIGTERM, as Intel's Fortran and PETSc make a program do.
 *
 *   shutdown exit|abort CODE LAST   the handler leaves with CODE. Otherwise rank 2 ends with LAST
 */
#include "testing.h"

#include <signal.h>

static int aborts, code;

static void leave(int signal) {
    (void)signal;
    if (aborts) MPI_Abort(MPI_COMM_WORLD, code);
    _exit(code);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 3, "exit|abort CODE LAST");
    aborts = !strcmp(argv[1], "abort"), code = atoi(argv[2]);
    sigset_t term;
    sigemptyset(&term);
    /* A handler that aborts runs only between two calls of MPI. */
    if (aborts) sigaddset(&term, SIGTERM);
    signal(SIGTERM, leave);
    sigprocmask(SIG_BLOCK, &term, NULL);
    for (int step = 0; !is_told("stop"); step++) {
        pass_round(step);
        if (step == 0 && rank == 0) puts("ready"), fflush(stdout);
        sigprocmask(SIG_UNBLOCK, &term, NULL);
        usleep(1000);
        sigprocmask(SIG_BLOCK, &term, NULL);
    }
    printf("rank %d done\n", rank);
    MPI_Finalize();
    return rank == 2 ? atoi(argv[3]) : 0;
}
