/* Rank 0 writes lines to stderr: some that a replay repeats, one that it does not, and last words about SIGTERM that are
 * longer than all that follows. It goes on until there is a file called `stop`. */
#include "testing.h"
#include <signal.h>
#include <sys/syscall.h>

static void complain(int number) {
    for (int frame = 0; frame < 20; frame++) fprintf(stderr, "backtrace, frame %d\n", frame);
    signal(number, SIG_DFL);
    raise(number);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    signal(SIGTERM, complain);
    const char *who = real_pid() == getpid() ? "the first" : "a successor";
    if (rank == 0) fprintf(stderr, "remark: shallow\nremark: I am %s\nremark: shallow\n", who);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) fclose(fopen("ready", "w"));
    while (!is_told("stop")) usleep(10000);
    if (rank == 0) fputs("remark: dry\n", stderr);
    return MPI_Finalize();
}
