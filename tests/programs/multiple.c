/* Threads call MPI at once, in the way that the argument names. All that their races decide is sent on, so a replay that
 * decides otherwise halts. Chance that replay cannot repeat delays them. It goes on until there is a file called `stop`. */
#include "testing.h"
#include <pthread.h>

#define WORLD MPI_COMM_WORLD
#define IGNORE MPI_STATUS_IGNORE
enum { THREADS = 4, ROUNDS = 6 };

static long step;
static MPI_Comm comms[THREADS];
static MPI_Win window;
static MPI_Request listened, generalized;
static FILE *diaries[THREADS];
static pthread_barrier_t posted;

static void dawdle(void) { usleep(mix(real_cycles(), 0) % 200); }

static uint64_t word(int from, long thread, int round) { return mix(mix(step, from), thread * ROUNDS + round); }

static uint64_t reduce(long thread, int round) {
    uint64_t own = word(rank, thread, round), sum, expected = 0;
    MPI_Request request;
    MPI_Comm old = comms[thread];
    if (round == 0) MPI_Comm_dup(old, &comms[thread]), MPI_Comm_free(&old);
    if (round % 2) MPI_Allreduce(&own, &sum, 1, MPI_UINT64_T, MPI_SUM, comms[thread]);
    else MPI_Iallreduce(&own, &sum, 1, MPI_UINT64_T, MPI_SUM, comms[thread], &request), dawdle(), MPI_Wait(&request, IGNORE);
    for (int other = 0; other < size; other++) expected += word(other, thread, round);
    REQUIRE(sum == expected, "a reduction is wrong");
    return sum;
}

/* Each thread waits for what needs another to come in. */
static uint64_t blocking(long thread, int round) {
    int hop = round % 3 != 0;
    uint64_t value = word(rank, 0, round);
    if (thread > 1) return reduce(thread, round);
    if (thread == 1) return MPI_Ssend(&value, 1, MPI_UINT64_T, along(hop), 2, WORLD);
    MPI_Recv(&value, 1, MPI_UINT64_T, along(-hop), 2, WORLD, IGNORE);
    REQUIRE(value == word(along(-hop), 0, round), "a message was lost, repeated or out of order");
    return value;
}

/* Any thread may get any message, and each notes in a file what it got and when. */
static uint64_t racing(long thread, int round) {
    uint64_t value = word(rank, thread, round);
    MPI_Message message;
    MPI_Request request;
    MPI_Send(&value, 1, MPI_UINT64_T, along(round), 2, WORLD);
    if (thread == 0) MPI_Mprobe(MPI_ANY_SOURCE, 2, WORLD, &message, IGNORE), MPI_Mrecv(&value, 1, MPI_UINT64_T, &message, IGNORE);
    else if (thread > 1) MPI_Recv(&value, 1, MPI_UINT64_T, MPI_ANY_SOURCE, 2, WORLD, IGNORE);
    else MPI_Irecv(&value, 1, MPI_UINT64_T, MPI_ANY_SOURCE, 2, WORLD, &request);
    for (int is_done = thread != 1; !is_done; usleep(100)) MPI_Test(&request, &is_done, IGNORE);
    double now = MPI_Wtime();
    fprintf(diaries[thread], "%ld %" PRIx64 " %f\n", step, value, now), fflush(diaries[thread]);
    return mix(value, bits_of(now));
}

static int query(void *state, MPI_Status *status) { return MPI_SUCCESS; }

static int release(void *state) { return MPI_SUCCESS; }

static int cancel(void *state, int is_complete) { return MPI_SUCCESS; }

/* Two threads end the waits of the other two, and all draw numbers from a window. */
static uint64_t ending(long thread, int round) {
    uint64_t one = 1, drawn;
    MPI_Fetch_and_op(&one, &drawn, MPI_UINT64_T, along(round), 0, MPI_SUM, window);
    MPI_Win_flush(along(round), window);
    if (round > 0) return drawn;
    int is_cancelled, index;
    MPI_Status status;
    if (thread == 0) MPI_Irecv(NULL, 0, MPI_INT, along(1), 3, WORLD, &listened);
    if (thread == 1) MPI_Grequest_start(query, release, cancel, NULL, &generalized);
    pthread_barrier_wait(&posted);
    MPI_Request request = thread % 2 ? generalized : listened;
    dawdle();
    if (thread == 0) MPI_Wait(&request, &status), MPI_Test_cancelled(&status, &is_cancelled);
    if (thread == 1) step % 2 ? MPI_Wait(&request, IGNORE) : MPI_Waitany(1, &request, &index, IGNORE);
    if (thread == 2) MPI_Cancel(&request);
    if (thread == 3) MPI_Grequest_complete(request);
    REQUIRE(thread != 0 || is_cancelled, "a receive was not cancelled");
    return drawn;
}

/* A mutex decides which thread comes first, and a restarted rank has them the other way round. */
static uint64_t guarded(long thread, int round) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    if (round > 0 || thread > 1) return 0;
    if (thread == (real_pid() == getpid())) pthread_barrier_wait(&posted), pthread_mutex_lock(&mutex);
    else pthread_mutex_lock(&mutex), pthread_barrier_wait(&posted);
    MPI_Barrier(MPI_COMM_SELF);
    return pthread_mutex_unlock(&mutex);
}

/* The other threads then send nothing more, and wait in MPI for ever. */
static uint64_t aborting(long thread, int round) {
    uint64_t value = blocking(thread, round);
    if (rank != 1 || step != 30 || round != ROUNDS - 1) return value;
    pthread_barrier_wait(&posted), dawdle();
    if (thread == 2) printf("thread 2 has %" PRIx64 "\n", value), MPI_Abort(WORLD, 3);
    return MPI_Recv(NULL, 0, MPI_INT, along(1), 3, WORLD, IGNORE);
}

static uint64_t (*work)(long, int);

static void *run(void *thread) {
    uint64_t digest = 0;
    for (int round = 0; round < ROUNDS; round++) dawdle(), digest = mix(digest, work((long)thread, round));
    return (void *)digest;
}

int main(int argc, char **argv) {
    int provided;
    uint64_t digest = 0, counter = 0;
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
    MPI_Comm_rank(WORLD, &rank), MPI_Comm_size(WORLD, &size);
    REQUIRE(provided == MPI_THREAD_MULTIPLE && argc == 2, "usage: %s HOW, under MPI_THREAD_MULTIPLE", argv[0]);
#define CASE(how) if (!strcmp(argv[1], #how)) work = how;
    CASE(blocking) CASE(racing) CASE(ending) CASE(guarded) CASE(aborting)
    pthread_barrier_init(&posted, NULL, work == guarded ? 2 : THREADS);
    for (int thread = 0; thread < THREADS; thread++) {
        char name[30];
        sprintf(name, "log.%d.%d", rank, thread), diaries[thread] = fopen(name, "w");
        MPI_Comm_dup(WORLD, &comms[thread]);
    }
    if (work == ending) MPI_Win_create(&counter, 8, 8, MPI_INFO_NULL, WORLD, &window), MPI_Win_lock_all(0, window);
    for (; step % 5 || !is_told("stop"); step++) {
        pthread_t threads[THREADS];
        void *result;
        for (long thread = 1; thread < THREADS; thread++) pthread_create(&threads[thread], NULL, run, (void *)thread);
        digest = mix(digest, (uint64_t)run(0));
        for (int thread = 1; thread < THREADS; thread++) pthread_join(threads[thread], &result), digest = mix(digest, (uint64_t)result);
        MPI_Barrier(WORLD);
        digest = pass_round(digest);
        if (rank == 0) printf("step %ld %" PRIx64 "\n", step, digest), fflush(stdout);
    }
    if (work == ending) {
        MPI_Win_unlock_all(window), MPI_Win_free(&window);
        REQUIRE(counter == (uint64_t)step * THREADS * ROUNDS, "a window has counted %" PRIu64 " in %ld steps", counter, step);
    }
    return MPI_Finalize();
}
