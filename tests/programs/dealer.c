/* Rank 0 answers each request with a task, and every task holds a digest of the order in which all requests came.
 *
 * If a restarted rank 0 took them in another order than one that a worker has seen, the worker would notice. It takes them
 * with a wildcard, or by turns with a wildcard and a loop of probes if HOW is `probing`.
 *
 * The last rank looks for files. With `nap`, it has rank 0 answer it and at once stay out of Regrow, until a signal comes. With `stop`, all end.
 * The rank before it prints where it counts its tasks, so that a test can read that with no daemon's help.
 */
#include "testing.h"
#include <signal.h>

enum { LONGEST_TASK_US = 300 };
enum wish { TASK, NAP, STOP };

typedef struct {
    uint64_t channel_before, history, is_last;
} Task;

static volatile sig_atomic_t is_woken;

static void wake(int signal) { is_woken = signal; }

static void deal(int probes) {
    uint64_t history = 0, *told = calloc(size, sizeof *told);
    signal(SIGUSR1, wake);
    for (int working = size - 1, is_ending = 0, wish, found; working > 0; working -= is_ending) {
        MPI_Status status = {.MPI_SOURCE = MPI_ANY_SOURCE};
        if (probes && history >> 20 & 1)
            while (MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &found, &status), !found) history = mix(history, 0);
        MPI_Recv(&wish, 1, MPI_INT, status.MPI_SOURCE, 0, MPI_COMM_WORLD, &status);
        int worker = status.MPI_SOURCE;
        history = mix(history, worker);
        is_ending |= wish == STOP;
        MPI_Send(&(Task){told[worker], history, is_ending}, sizeof(Task), MPI_BYTE, worker, 0, MPI_COMM_WORLD);
        told[worker] = mix(told[worker], history);
        while (wish == NAP && !is_woken) {}
    }
}

static enum wish next_wish(void) {
    static int has_napped;
    if (has_napped == 1) has_napped++, puts("has the task from before the nap");
    fflush(stdout);
    if (!has_napped && access("nap", F_OK) == 0) return has_napped = 1, NAP;
    return access("stop", F_OK) == 0 ? STOP : TASK;
}

static void work(void) {
    static volatile uint64_t tasks;
    if (rank == size - 2) printf("counts at %p\n", &tasks), fflush(stdout);
    uint64_t heard = 0;
    for (Task task = {0}; !task.is_last; heard = mix(heard, task.history), tasks++) {
        usleep(task.history % LONGEST_TASK_US);
        int wish = rank == size - 1 ? next_wish() : TASK;
        MPI_Sendrecv(&wish, 1, MPI_INT, 0, 0, &task, sizeof task, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        REQUIRE(task.channel_before == heard, "ORPHAN: rank 0 does not recall sending what was received");
    }
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "HOW");
    if (rank == 0) deal(!strcmp(argv[1], "probing"));
    else work();
    return pass("dealer");
}
