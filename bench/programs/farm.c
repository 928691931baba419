/* Rank 0 serves all the others, in one of three ways in which timing decides whom it hears next.
 *
 *   collector  Workers send a result after each step, and get no answer. Rank 0 has a receive for each and one for a word
 *              to stop, completes them with MPI_Waitany, and replaces each at once.
 *   master     Rank 0 receives from MPI_ANY_SOURCE, and answers each result with a task. Tasks take from a tenth to
 *              ten times the usual work, and rank 1 is five times as slow as the others.
 *   server     As an I/O server does, rank 0 loops on MPI_Iprobe, receives a field of whatever size it finds, and
 *              acknowledges it. A client needs that before it sends its next field.
 *
 * A step is one message from each of the others, on average. RESULT depends on neither arrival order nor the MPI library.
 */
#include "state.h"
#include "stopwatch.h"
#include <string.h>
#include <unistd.h>

#define WORLD MPI_COMM_WORLD
enum { WORDS = 944 / 8, MOST_WORDS = 8 * WORDS, RESULT_TAG = 0, ANSWER_TAG, STOP_TAG };

static const char USAGE[] = "usage: farm -r collector|master|server [-s steps] [-w work per step] [-m MiB of state]\n"
                            "            with at least two ranks\n";

static long steps = 20000, work;
static int rank, workers;
static struct state state;

static void take(const uint64_t *message, int words) {
    static long taken;
    state.digest += unpack(message, words, 0);
    if (++taken % workers == 0) stopwatch_lap();
}

static void collect(void) {
    uint64_t(*in)[WORDS] = malloc((workers + 1) * sizeof *in);
    MPI_Request *requests = malloc((workers + 1) * sizeof *requests);
    long *got = calloc(workers + 1, sizeof *got);
    MPI_Irecv(NULL, 0, MPI_BYTE, 1, STOP_TAG, WORLD, requests);
    for (int w = 1; w <= workers; w++) MPI_Irecv(in[w], WORDS, MPI_UINT64_T, w, RESULT_TAG, WORLD, &requests[w]);
    for (long left = steps * workers; left > 0; left--) {
        int w;
        MPI_Waitany(workers + 1, requests, &w, MPI_STATUS_IGNORE);
        take(in[w], WORDS);
        if (++got[w] < steps) MPI_Irecv(in[w], WORDS, MPI_UINT64_T, w, RESULT_TAG, WORLD, &requests[w]);
    }
    MPI_Send(NULL, 0, MPI_BYTE, 1, STOP_TAG, WORLD);
    MPI_Wait(requests, MPI_STATUS_IGNORE);
}

static void produce(void) {
    uint64_t out[WORDS];
    for (long step = 0; step < steps; step++) {
        compute(&state, step, work);
        pack(&state, out, WORDS, 0);
        MPI_Send(out, WORDS, MPI_UINT64_T, 0, RESULT_TAG, WORLD);
    }
    if (rank != 1) return;
    MPI_Recv(NULL, 0, MPI_BYTE, 0, STOP_TAG, WORLD, MPI_STATUS_IGNORE);
    MPI_Send(NULL, 0, MPI_BYTE, 0, STOP_TAG, WORLD);
}

static void deal(void) {
    long tasks = steps * workers, next = 0;
    for (; next < workers; next++) MPI_Send(&next, 1, MPI_LONG, next + 1, ANSWER_TAG, WORLD);
    for (long done = 0; done < tasks; done++, next++) {
        uint64_t result;
        MPI_Status status;
        MPI_Recv(&result, 1, MPI_UINT64_T, MPI_ANY_SOURCE, RESULT_TAG, WORLD, &status);
        MPI_Send(&next, 1, MPI_LONG, status.MPI_SOURCE, ANSWER_TAG, WORLD);
        take(&result, 1);
    }
}

/* It leaves the state alone, since timing decides which worker gets which task. */
static void do_tasks(void) {
    for (long task; MPI_Recv(&task, 1, MPI_LONG, 0, ANSWER_TAG, WORLD, MPI_STATUS_IGNORE), task < steps * workers;) {
        int lot = mix(mix(task)) >> 56;
        long rounds = lot < 12 ? 10 * work : lot < 128 ? work : work / 10;
        volatile uint64_t result;
        for (int again = rank == 1 ? 5 : 1; again > 0; again--) {
            result = task;
            uint64_t value = result;
            for (long i = 0; i < rounds; i++) value = mix(value);
            result = value;
        }
        MPI_Send(&(uint64_t){result}, 1, MPI_UINT64_T, 0, RESULT_TAG, WORLD);
    }
}

static void serve(void) {
    uint64_t field[MOST_WORDS];
    for (long left = steps * workers; left > 0; left--) {
        int is_there, words;
        MPI_Status status;
        do MPI_Iprobe(MPI_ANY_SOURCE, RESULT_TAG, WORLD, &is_there, &status);
        while (!is_there);
        MPI_Get_count(&status, MPI_UINT64_T, &words);
        MPI_Recv(field, words, MPI_UINT64_T, status.MPI_SOURCE, RESULT_TAG, WORLD, MPI_STATUS_IGNORE);
        MPI_Send(NULL, 0, MPI_BYTE, status.MPI_SOURCE, ANSWER_TAG, WORLD);
        take(field, words);
    }
}

static void write_fields(void) {
    uint64_t field[MOST_WORDS];
    for (long step = 0; step <= steps; step++) {
        if (step < steps) compute(&state, step, work);
        if (step > 0) MPI_Recv(NULL, 0, MPI_BYTE, 0, ANSWER_TAG, WORLD, MPI_STATUS_IGNORE);
        if (step == steps) break;
        int words = WORDS * (1 + state.digest % (MOST_WORDS / WORDS));
        pack(&state, field, words, 0);
        MPI_Send(field, words, MPI_UINT64_T, 0, RESULT_TAG, WORLD);
    }
}

static const struct role {
    const char *name;
    void (*first)(void), (*others)(void);
} ROLES[] = {{"collector", collect, produce}, {"master", deal, do_tasks}, {"server", serve, write_fields}};

int main(int argc, char **argv) {
    const struct role *role = NULL;
    long mib = 1;
    int size;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(WORLD, &rank);
    MPI_Comm_size(WORLD, &size);
    for (int option; (option = getopt(argc, argv, "r:s:w:m:")) != -1;) {
        switch (option) {
        case 'r':
            for (size_t i = 0; i < sizeof ROLES / sizeof *ROLES; i++)
                if (!strcmp(optarg, ROLES[i].name)) role = &ROLES[i];
            break;
        case 's': steps = atol(optarg); break;
        case 'w': work = atol(optarg); break;
        case 'm': mib = atol(optarg); break;
        default: steps = 0;
        }
    }
    if (!role || steps < 1 || mib < 1 || size < 2) {
        if (rank == 0) fputs(USAGE, stderr);
        MPI_Finalize();
        return 2;
    }
    workers = size - 1;
    state = state_of(mib);
    seed(&state, rank);

    MPI_Barrier(WORLD);
    stopwatch_lap();
    (rank == 0 ? role->first : role->others)();
    print_result(&state, role->name, rank);
    MPI_Finalize();
}
