/* Keeps state in every place that a checkpoint has to reach, and folds it all into one digest: rounding
 * modes, threads and their own variables, a deep stack, the heap, a mapping, a signal handler, and files
 * that are being read and written. It makes its files in the current directory, which must be fresh.
 */
#include "testing.h"

#include <fcntl.h>
#include <fenv.h>
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>

enum { WORKERS = 3, STACK_FRAMES = 200, MAPPED_WORDS = 1 << 17 };

static const int ROUNDING[] = {FE_UPWARD, FE_DOWNWARD, FE_TOWARDZERO};

static Length length;
static int is_over;
static pthread_barrier_t meeting;
static uint64_t worked[WORKERS];
static volatile sig_atomic_t signals;
static __thread uint64_t thread_digest;

/* Depends on the rounding mode of both floating-point units. */
static uint64_t rounded(long step) {
    volatile double one = 1, minus_one = -1;
    volatile long double wide = 1;
    long double third = wide / (3 * step + 7);
    uint64_t mantissa;
    memcpy(&mantissa, &third, sizeof mantissa);
    return mix(mix(bits_of(one / (3 * step + 7)), bits_of(minus_one / (3 * step + 7))), mantissa);
}

static void *work(void *argument) {
    intptr_t worker = (intptr_t)argument;
    fesetround(ROUNDING[worker]);
    for (long step = 1;; step++) {
        pthread_barrier_wait(&meeting);
        if (is_over) return NULL;
        worked[worker] = thread_digest = mix(thread_digest, rounded(step));
        pthread_barrier_wait(&meeting);
    }
}

static void count_signal(int number) { signals += number == SIGUSR1; }

static const char *own_file(const char *name) {
    static char path[64];
    snprintf(path, sizeof path, "%s.%d", name, rank);
    return path;
}

/* Creating the file fails the second time, so a rank that was started afresh does not pass for restored. */
static int make_input(void) {
    int input = open(own_file("input"), O_RDWR | O_CREAT | O_EXCL, 0600);
    REQUIRE(input >= 0, "this rank has been started before, and was not restored from a checkpoint");
    for (uint64_t step = 1; step <= (uint64_t)length.least; step++)
        REQUIRE(write(input, &step, sizeof step) == sizeof step, "cannot write the input file");
    lseek(input, 0, SEEK_SET);
    return input;
}

static void check_written(const char *name) {
    FILE *file = fopen(own_file(name), "r");
    long lines = 0;
    for (long step; fscanf(file, "step %ld\n", &step) == 1;)
        REQUIRE(step == ++lines, "line %ld of the %s file is for step %ld", lines, name, step);
    REQUIRE(lines == length.last && feof(file), "the %s file has %ld good lines of %ld", name, lines, length.last);
    fclose(file);
}

static uint64_t run_steps(void) {
    int input = make_input();
    FILE *written = fopen(own_file("written"), "w"), *appended = fopen(own_file("appended"), "a");
    uint64_t *mapped = mmap(NULL, MAPPED_WORDS * 8, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    uint64_t *heap = NULL, digest = rank, read_back;

    for (long step = 1; has_more(&length, step - 1); step++) {
        pthread_barrier_wait(&meeting);
        pthread_barrier_wait(&meeting);
        for (int worker = 0; worker < WORKERS; worker++) digest = mix(digest, worked[worker]);
        uint64_t place = (step - 1) % length.least + 1;
        REQUIRE(read(input, &read_back, 8) == 8 && read_back == place, "the input file lost its place");
        if (place == (uint64_t)length.least) lseek(input, 0, SEEK_SET);
        raise(SIGUSR1);
        REQUIRE(signals == step, "a signal was not handled");
        digest = pass_round(mix(digest, rounded(step)));
        heap = realloc(heap, step * sizeof *heap);
        heap[step - 1] = mapped[digest % MAPPED_WORDS] = digest;
        fprintf(written, "step %ld\n", step);
        fprintf(appended, "step %ld\n", step);
        if (step % 7 == 0) fflush(written), fflush(appended);
        usleep(2000);
        report_progress(step, length.least);
    }
    is_over = 1;
    pthread_barrier_wait(&meeting);

    fclose(written);
    fclose(appended);
    check_written("written");
    check_written("appended");
    for (long i = 0; i < length.last; i++) digest = mix(digest, heap[i]);
    for (long i = 0; i < MAPPED_WORDS; i++) digest = mix(digest, mapped[i]);
    return digest;
}

static uint64_t run_below(int frames) {
    volatile uint64_t frame[512];
    for (int i = 0; i < 512; i++) frame[i] = mix(frames, i);
    uint64_t digest = frames ? run_below(frames - 1) : run_steps();
    for (int i = 0; i < 512; i++) digest = mix(digest, frame[i]);
    return digest;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "STEPS");
    length = length_of(argv[1], 1);
    fesetround(ROUNDING[rank % 3]);
    signal(SIGUSR1, count_signal);
    pthread_t workers[WORKERS];
    pthread_barrier_init(&meeting, NULL, WORKERS + 1);
    for (intptr_t worker = 0; worker < WORKERS; worker++) pthread_create(&workers[worker], NULL, work, (void *)worker);

    uint64_t digest = run_below(STACK_FRAMES), result;
    for (int worker = 0; worker < WORKERS; worker++) pthread_join(workers[worker], NULL);
    MPI_Reduce(&digest, &result, 1, MPI_UINT64_T, MPI_BXOR, 0, MPI_COMM_WORLD);
    if (rank == 0) printf("RESULT process_state %016" PRIx64 "\n", result);
    MPI_Finalize();
    return 0;
}
