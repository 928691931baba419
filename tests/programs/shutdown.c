/* Works until it is told to stop, and leaves from its handler of SIGTERM, as Intel's Fortran and PETSc make a program do.
 *
 *   shutdown exit|abort CODE LAST   the handler leaves with CODE. Otherwise rank 2 ends with LAST
 *   shutdown print CODE LAST        it prints a line first
 *   shutdown flag CODE LAST         it has all ranks end their work early
 *   shutdown note CODE LAST         rank 2 only says that it has had the signal
 *   shutdown block CODE LAST        it runs only after the work, if SIGTERM is pending then
 *   shutdown take CODE LAST         as `flag`, but it takes the signal by `sigtimedwait`, and the handler never runs
 *   shutdown read CODE LAST         likewise from a `signalfd`
 *   shutdown peek CODE LAST         likewise, but it only sees it by `sigpending`
 *
 * Rank 2 sends the signal to itself when it is told "quit". It has sent one before, to a process that does not exist.
 */
#include "testing.h"

#include <signal.h>
#include <sys/signalfd.h>

static int aborts, prints, sets_flag, code;
static volatile sig_atomic_t flag;

static void leave(int signal) {
    (void)signal;
    if ((flag = sets_flag)) return;
    if (prints && write(1, "rank 2 caught it\n", 17) != 17) abort();
    if (aborts) MPI_Abort(MPI_COMM_WORLD, code);
    _exit(code);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 3, "exit|abort|print|flag|note|block|take|read|peek CODE LAST");
    aborts = !strcmp(argv[1], "abort"), code = atoi(argv[2]);
    int takes = !strcmp(argv[1], "take"), reads = !strcmp(argv[1], "read"), peeks = !strcmp(argv[1], "peek");
    int notes = !strcmp(argv[1], "note");
    prints = !strcmp(argv[1], "print"), sets_flag = notes || takes || reads || peeks || !strcmp(argv[1], "flag");
    sigset_t term, pending;
    sigemptyset(&term);
    int blocks = takes || reads || peeks || !strcmp(argv[1], "block");
    /* A handler that aborts runs only between two calls of MPI. */
    if (aborts || blocks) sigaddset(&term, SIGTERM);
    signal(SIGTERM, leave);
    sigprocmask(SIG_BLOCK, &term, NULL);
    int queue = reads ? signalfd(-1, &term, SFD_NONBLOCK) : -1;
    if (rank == 2) kill(INT32_MAX, SIGTERM);
    /* A test signals a rank as soon as rank 0 is ready. */
    MPI_Barrier(MPI_COMM_WORLD);
    int is_cut_short = 0;
    for (int step = 0; !is_cut_short && !is_told("stop"); step++) {
        pass_round(step);
        if (step == 0 && rank == 0) puts("ready"), fflush(stdout);
        if (rank == 2 && !access("quit", F_OK)) raise(SIGTERM);
        if (!blocks) sigprocmask(SIG_UNBLOCK, &term, NULL);
        usleep(1000);
        sigprocmask(SIG_BLOCK, &term, NULL);
        if (takes) flag = sigtimedwait(&term, NULL, &(struct timespec){0}) == SIGTERM;
        if (reads) flag = read(queue, &(struct signalfd_siginfo){0}, sizeof(struct signalfd_siginfo)) > 0;
        if (peeks) flag = !sigpending(&pending) && sigismember(&pending, SIGTERM);
        if (notes && flag) flag = 0, puts("rank 2 noted it"), fflush(stdout);
        is_cut_short = flag;
        if (sets_flag) MPI_Allreduce(MPI_IN_PLACE, &is_cut_short, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (!peeks) sigprocmask(SIG_UNBLOCK, &term, NULL);
    printf("rank %d %s\n", rank, is_cut_short ? "cut short" : "done");
    MPI_Finalize();
    return rank == 2 ? atoi(argv[3]) : 0;
}
