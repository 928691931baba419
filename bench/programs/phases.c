/* Records where each rank's time goes, second by second, under any MPI. Link it with a program and with stopwatch.c.
 *
 * At MPI_Finalize rank 0 prints a line of JSON for each rank, after the word PHASES. bench/phases.py reads those.
 * Nothing that is measured is sent before then, so a rank that replays still sends the same bytes.
 */
#include "cycles.h"
#include "stopwatch.h"
#include <mpi.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum activity { COMPUTING, POSTING, AWAITING_NEIGHBOURS, REDUCING, ACTIVITIES };
enum { MOST_SECONDS = 900 };

struct second {
    uint64_t ticks[ACTIVITIES], steps, longest_step;
};

static struct record {
    double launched, initialized, first_step, last_step, finalizing, tick, p50, p99;
    struct second seconds[MOST_SECONDS];
} mine;

static struct second *now = mine.seconds;
static uint64_t latest;

/* A rank that is restored elsewhere finds another counter, which spoils one of its seconds. */
static void end(enum activity activity) {
    uint64_t ticks = real_cycles();
    if (mine.first_step && ticks > latest) now->ticks[activity] += ticks - latest;
    latest = ticks;
}

void stopwatch_step_ended(uint64_t ticks) {
    end(COMPUTING);
    mine.last_step = stopwatch_clock(CLOCK_REALTIME);
    if (!mine.first_step) mine.first_step = mine.last_step;
    now->steps += ticks > 0;
    if (ticks > now->longest_step) now->longest_step = ticks;
    long second = (long)mine.last_step - (long)mine.first_step;
    now = &mine.seconds[second < 0 ? 0 : second < MOST_SECONDS ? second : MOST_SECONDS - 1];
}

#define TIMED(activity, call) \
    end(COMPUTING);           \
    int error = call;         \
    end(activity);            \
    return error

int MPI_Isend(const void *from, int count, MPI_Datatype type, int rank, int tag, MPI_Comm comm, MPI_Request *request) {
    TIMED(POSTING, PMPI_Isend(from, count, type, rank, tag, comm, request));
}

int MPI_Irecv(void *to, int count, MPI_Datatype type, int rank, int tag, MPI_Comm comm, MPI_Request *request) {
    TIMED(POSTING, PMPI_Irecv(to, count, type, rank, tag, comm, request));
}

int MPI_Waitall(int count, MPI_Request *requests, MPI_Status *statuses) {
    TIMED(AWAITING_NEIGHBOURS, PMPI_Waitall(count, requests, statuses));
}

int MPI_Waitsome(int count, MPI_Request *requests, int *arrivals, int *arrived, MPI_Status *statuses) {
    TIMED(AWAITING_NEIGHBOURS, PMPI_Waitsome(count, requests, arrivals, arrived, statuses));
}

int MPI_Allreduce(const void *from, void *to, int count, MPI_Datatype type, MPI_Op op, MPI_Comm comm) {
    TIMED(REDUCING, PMPI_Allreduce(from, to, count, type, op, comm));
}

int MPI_Init(int *argc, char ***argv) {
    mine.launched = stopwatch_clock(CLOCK_REALTIME);
    int error = PMPI_Init(argc, argv);
    mine.initialized = stopwatch_clock(CLOCK_REALTIME);
    return error;
}

static void print(const struct record *it, int rank) {
    printf("PHASES {\"rank\":%d,\"launched\":%.3f,\"initialized\":%.3f,\"first_step\":%.3f,\"last_step\":%.3f,\"finalizing\":%.3f,"
           "\"p50\":%.3g,\"p99\":%.3g,\"seconds\":[",
           rank, it->launched, it->initialized, it->first_step, it->last_step, it->finalizing, it->p50, it->p99);
    for (int s = 0; s < MOST_SECONDS && s <= (long)it->last_step - (long)it->first_step; s++) {
        const struct second *second = &it->seconds[s];
        printf("%s[%lu,%.4f", s ? "," : "", second->steps, second->longest_step * it->tick);
        for (int a = 0; a < ACTIVITIES; a++) printf(",%.4f", second->ticks[a] * it->tick);
        putchar(']');
    }
    puts("]}");
}

int MPI_Finalize(void) {
    mine.finalizing = stopwatch_clock(CLOCK_REALTIME);
    uint64_t before = real_cycles();
    double from = stopwatch_seconds(), until;
    while ((until = stopwatch_seconds()) < from + 0.05) {}
    mine.tick = (until - from) / (real_cycles() - before);
    mine.p50 = stopwatch_percentile(0.5) * mine.tick, mine.p99 = stopwatch_percentile(0.99) * mine.tick;

    int rank, size;
    PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
    PMPI_Comm_size(MPI_COMM_WORLD, &size);
    double longest = mine.last_step - mine.first_step + 2;
    PMPI_Allreduce(MPI_IN_PLACE, &longest, 1, MPI_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
    int bytes = (char *)&mine.seconds[longest < MOST_SECONDS ? (int)longest : MOST_SECONDS] - (char *)&mine;
    char *all = rank ? NULL : malloc((size_t)size * bytes);
    PMPI_Gather(&mine, bytes, MPI_BYTE, all, bytes, MPI_BYTE, 0, MPI_COMM_WORLD);
    for (int r = 0; all && r < size; r++) print((struct record *)(all + (size_t)r * bytes), r);
    return PMPI_Finalize();
}
