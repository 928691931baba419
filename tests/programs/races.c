/* Threads race in the way that the argument names, and what comes of it is sent on, or is in the rank's log. Chance that replay
 * cannot repeat delays them. It goes on until there is a file called `stop`. */
#include "testing.h"
#include <omp.h>
#include <pthread.h>
#include <sys/random.h>

enum { THREADS = 4, BLOCKS = 12 };

static FILE *diary;
static long step;
static uint64_t digest;

static void dawdle(void) { usleep(mix(real_cycles(), 0) % 300); }

/* The lines are long, so that the buffer fills in the middle of a race. Some arguments are on the stack. */
static void print(long block) {
    dawdle();
    fprintf(diary, "%ld %ld %d%d%d%d%d %.1f %300s\n", step, block, 1, 2, 3, 4, 5, 0.5, "");
}

static void *print_blocks(void *first) {
    for (long block = (long)first; block < BLOCKS; block += THREADS) {
        if (block % 2) flockfile(diary);
        print(block);
        if (block % 2) fflush(diary), funlockfile(diary);
    }
    return NULL;
}

static void *draw(void *drawn) { return getrandom(&drawn, sizeof drawn, 0) > 0 ? drawn : NULL; }

static void in_threads(void *work(void *)) {
    pthread_t threads[THREADS];
    void *result;
    for (long thread = 0; thread < THREADS; thread++) pthread_create(&threads[thread], NULL, work, (void *)thread);
    for (int thread = 0; thread < THREADS; thread++) pthread_join(threads[thread], &result), digest = mix(digest, (uint64_t)result);
}

static void pthreads(void) { in_threads(print_blocks); }

static void random_numbers(void) { in_threads(draw); }

static void loop(void) {
#pragma omp parallel for schedule(dynamic)
    for (long block = 0; block < BLOCKS; block++) print(block);
}

static void sums(void) {
    double first = 0, second = 0;
#pragma omp parallel
    {
#pragma omp for schedule(guided) reduction(+ : first, second)
        for (int block = 1; block <= BLOCKS; block++) dawdle(), first += (step + .1) / block, second -= 1e9 / (step + block);
        dawdle();
#pragma omp critical(named)
        digest = mix(digest, omp_get_thread_num());
#pragma omp barrier
        dawdle();
#pragma omp single
        digest = mix(digest, omp_get_thread_num());
    }
    digest = mix(mix(digest, bits_of(first)), bits_of(second));
}

static double total;

static double term(int block) { return dawdle(), (block % 2 ? -1e3 : 1e-3) * block / (step + 3); }

__attribute__((noipa)) static void add_in_subroutine(void) {
#pragma omp for reduction(+ : total)
    for (int block = 0; block < BLOCKS; block++) total += term(block);
}

/* None of these calls the runtime to add. */
static void lone_sums(void) {
    float single = 0;
    double counted = total = 0;
#pragma omp parallel for reduction(+ : single)
    for (int block = 0; block < BLOCKS; block++) single += term(block);
#pragma omp parallel
    {
        add_in_subroutine();
        double value = term(omp_get_thread_num());
#pragma omp atomic
        counted += value;
    }
    digest = mix(mix(mix(digest, bits_of(single)), bits_of(total)), bits_of(counted));
}

/* The count is the same in any order, and the other sums must keep theirs. */
static void hot_atomic(void) {
    double count = 0, rounds = step < 8 ? 100 : 300000;
#pragma omp parallel
    for (int round = 0; round < rounds; round++)
#pragma omp atomic
        count += 1;
    REQUIRE(count == THREADS * rounds, "an update was lost");
    lone_sums();
}

/* Blocks of unequal lengths must each be shown their own, on any thread. Those of the first `threads` are sent, and must lie
 * between the readings around the loop. */
static void time_blocks(int threads) {
    double before = MPI_Wtime(), began[BLOCKS], ended[BLOCKS];
#pragma omp parallel for schedule(dynamic)
    for (int block = 0; block < BLOCKS; block++) {
        dawdle();
        began[block] = omp_get_wtime(), usleep(block % 3 * 500), ended[block] = omp_get_wtime();
        REQUIRE(ended[block] - began[block] > block % 3 * 490e-6 - 1e-6, "block %d has another's timing", block);
        if (omp_get_thread_num() >= threads) began[block] = ended[block] = 0;
        else ended[block] = MPI_Wtime();
    }
    double after = MPI_Wtime();
    for (int block = 0; block < BLOCKS; block++) {
        REQUIRE(!ended[block] || (before <= ended[block] && ended[block] <= after), "block %d has ended outside its loop", block);
        digest = mix(mix(digest, bits_of(began[block])), bits_of(ended[block]));
    }
}

static void timers(void) { time_blocks(1); }

static void all_timers(void) { time_blocks(THREADS); }

/* Other threads come to the section in replay, and nothing depends on that. */
static void strangers(void) {
#pragma omp parallel
    if (omp_get_thread_num() == 1 + (real_pid() == getpid()))
#pragma omp critical
        digest++;
}

static void millions(void) {
#pragma omp parallel for schedule(dynamic) reduction(+ : digest)
    for (long block = 0; block < 100000; block++) digest += block;
}

/* Further down than the calls themselves go, the stack must be as it was, or zero. */
__attribute__((noipa)) static void paint_stack(int is_painted) {
    volatile unsigned char *top = (unsigned char *)__builtin_frame_address(0) - 512;
    for (int depth = 0; depth < 16000; top[-depth++] = 0x55)
        REQUIRE(!is_painted || top[-depth] == 0 || top[-depth] == 0x55, "something was left %d bytes down", depth);
}

/* Between two blocks the runtime itself makes no system call. The first two are for the loader, which binds functions lazily. */
static void leavings(void) {
    int turn = 0;
#pragma omp parallel for schedule(dynamic) firstprivate(turn)
    for (int block = 0; block < 2000; block++) paint_stack(omp_get_thread_num() == 0 && turn++ > 1);
}

static void *print_for_ever(void *file) {
    pthread_cancel(pthread_self());
    for (;;) fprintf(file, "%5000d\n", 1);
}

static void cancelled(void) {
    pthread_t thread;
    if (step > 0) return (void)usleep(1000);
    pthread_create(&thread, NULL, print_for_ever, diary), pthread_join(thread, NULL);
    print(0);
}

int main(int argc, char **argv) {
    char name[20];
    start(&argc, &argv, 1, "RACE");
    sprintf(name, "log.%d", rank), diary = fopen(name, "w");
    omp_set_num_threads(THREADS);
    for (; step % 5 || !is_told("stop"); step++) {
#define CASE(race) if (!strcmp(argv[1], #race)) race();
        CASE(pthreads) CASE(random_numbers) CASE(loop) CASE(sums) CASE(timers) CASE(strangers) CASE(all_timers) CASE(millions)
        CASE(cancelled) CASE(leavings) CASE(lone_sums) CASE(hot_atomic)
        digest = pass_round(digest);
        if (rank == 0) printf("step %ld %" PRIx64 "\n", step, digest), fflush(stdout);
    }
    fclose(diary);
    return MPI_Finalize();
}
