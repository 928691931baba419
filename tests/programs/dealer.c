/* Rank 0 answers each request with a task, and every task holds a digest of the order in which all requests came.
 *
 * If a restarted rank 0 took them in another order than one that a worker has seen, the worker would notice. It takes them
 * with a wildcard, or by turns with a wildcard and a loop of probes if HOW is `probing`.
 *
 * When the file `wordN` appears, the last rank prints `went on N` once a few more tasks have been dealt. With `nap`, it has
 * rank 0 answer it and at once stay out of Regrow, until a signal comes. With `stop`, all end.
 */
#include "testing.h"
#include <signal.h>

enum { TASKS_AFTER_A_WORD = 20, LONGEST_TASK_US = 300 };
enum wish { TASK, NAP, STOP };

typedef struct {
    uint64_t channel_before, history, is_last, number;
} Task;

static volatile sig_atomic_t is_woken;

static void wake(int signal) { is_woken = signal; }

static void deal(int probes) {
    uint64_t history = 0, dealt = 0, *told = calloc(size, sizeof *told);
    signal(SIGUSR1, wake);
    for (int working = size - 1, is_ending = 0, wish, found; working > 0; working -= is_ending) {
        MPI_Status status = {.MPI_SOURCE = MPI_ANY_SOURCE};
        if (probes && history >> 20 & 1)
            while (MPI_Iprobe(MPI_ANY_SOURCE, 0, MPI_COMM_WORLD, &found, &status), !found) history = mix(history, 0);
        MPI_Recv(&wish, 1, MPI_INT, status.MPI_SOURCE, 0, MPI_COMM_WORLD, &status);
        int worker = status.MPI_SOURCE;
        history = mix(history, worker);
        is_ending |= wish == STOP;
        MPI_Send(&(Task){told[worker], history, is_ending, ++dealt}, sizeof(Task), MPI_BYTE, worker, 0, MPI_COMM_WORLD);
        told[worker] = mix(told[worker], history);
        while (wish == NAP && !is_woken) {}
    }
}

static enum wish next_wish(uint64_t dealt) {
    static int word, has_word, has_napped;
    /* The first task that was asked for after the word. */
    static uint64_t first;
    char name[32];
    snprintf(name, sizeof name, "word%d", word);
    if (has_napped == 1) has_napped++, puts("has the task from before the nap");
    if (!has_word) has_word = access(name, F_OK) == 0;
    else if (!first) first = dealt;
    else if (dealt >= first + TASKS_AFTER_A_WORD) printf("went on %d\n", word++), has_word = first = 0;
    fflush(stdout);
    if (!has_napped && access("nap", F_OK) == 0) return has_napped = 1, NAP;
    return access("stop", F_OK) == 0 ? STOP : TASK;
}

static void work(void) {
    uint64_t heard = 0;
    for (Task task = {0}; !task.is_last; heard = mix(heard, task.history)) {
        usleep(task.history % LONGEST_TASK_US);
        int wish = rank == size - 1 ? next_wish(task.number) : TASK;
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
