/* Sends on everything that the system tells it: clocks, random numbers, its pid, its machine's name
 * and the addresses of its memory. A replay that is told anything else halts the job.
 *
 * It goes on until there is a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/times.h>
#include <sys/utsname.h>
#include <time.h>

enum { MILLISECOND = 1000000, SECOND = 1000 * MILLISECOND };

static uint64_t digest;
static volatile sig_atomic_t signals_heard;

static void hear(int signal) { signals_heard += signal == SIGUSR1; }

static int64_t now(clockid_t clock) {
    struct timespec time;
    REQUIRE(clock_gettime(clock, &time) == 0, "clock %d cannot be read", clock);
    return (int64_t)time.tv_sec * SECOND + time.tv_nsec;
}

static struct timespec at(int64_t time) { return (struct timespec){time / SECOND, time % SECOND}; }

static void read_clocks(void) {
    static int64_t before[16];
    struct timeval day;
    struct timespec standard;
    struct rusage usage;
    struct tms used;
    gettimeofday(&day, NULL);
    timespec_get(&standard, TIME_UTC);
    getrusage(RUSAGE_SELF, &usage);
    int64_t ticks = times(&used);
    int64_t readings[] = {
        now(CLOCK_REALTIME), now(CLOCK_MONOTONIC), now(CLOCK_BOOTTIME), now(CLOCK_PROCESS_CPUTIME_ID),
        now(CLOCK_THREAD_CPUTIME_ID), time(NULL), clock(), ticks, used.tms_utime, MPI_Wtime() * SECOND,
        day.tv_sec * 1000000 + day.tv_usec, (int64_t)standard.tv_sec * SECOND + standard.tv_nsec,
        usage.ru_utime.tv_sec * 1000000 + usage.ru_utime.tv_usec,
    };
    for (size_t which = 0; which < sizeof readings / sizeof *readings; which++) {
        REQUIRE(readings[which] >= before[which], "clock number %zu ran backwards", which);
        digest = mix(digest, before[which] = readings[which]);
    }
    digest = mix(digest, usage.ru_nvcsw);

    uint64_t spins = 0;
    for (int64_t end = now(CLOCK_MONOTONIC) + MILLISECOND / 5; now(CLOCK_MONOTONIC) < end;) spins++;
    digest = mix(digest, spins);
}

/* Each wait must neither end early nor go on for ever. */
static void wait_for_deadlines(void) {
    static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    static pthread_cond_t never = PTHREAD_COND_INITIALIZER;
    struct timespec deadline;
    sem_t empty;
    sem_init(&empty, 0, 0);

    int64_t end = now(CLOCK_MONOTONIC) + MILLISECOND;
    for (deadline = at(end); clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL) == EINTR;) {}
    /* A program that has been spinning sees its clocks in steps. */
    REQUIRE(now(CLOCK_MONOTONIC) + MILLISECOND / 10 >= end, "clock_nanosleep ended early");

    deadline = at(end = now(CLOCK_MONOTONIC) + MILLISECOND);
    pthread_mutex_lock(&mutex);
    while (pthread_cond_clockwait(&never, &mutex, CLOCK_MONOTONIC, &deadline) != ETIMEDOUT) {}
    pthread_mutex_unlock(&mutex);
    REQUIRE(now(CLOCK_MONOTONIC) + MILLISECOND / 10 >= end, "pthread_cond_clockwait ended early");

    deadline = at(end = now(CLOCK_REALTIME) + MILLISECOND);
    while (sem_timedwait(&empty, &deadline) == -1 && errno == EINTR) {}
    REQUIRE(now(CLOCK_REALTIME) + MILLISECOND / 10 >= end, "sem_timedwait ended early");
}

static void draw_at_random(void) {
    uint64_t drawn[3] = {0, 0, arc4random()};
    FILE *device = fopen("/dev/urandom", "r");
    REQUIRE(getrandom(drawn, 8, 0) == 8 && fread(drawn + 1, 8, 1, device) == 1, "there is no randomness");
    fclose(device);
    for (int which = 0; which < 3; which++) digest = mix(digest, drawn[which]);
}

static void be_itself(pid_t first) {
    REQUIRE(getpid() == first && syscall(SYS_gettid) == first, "its pid is no longer %d", first);
    signals_heard = 0;
    REQUIRE(kill(first, SIGUSR1) == 0 && raise(SIGUSR1) == 0 && signals_heard == 2, "it cannot signal itself");

    char text[4096] = "";
    sprintf(text, "/proc/%d/statm", first);
    int status = open(text, O_RDONLY);
    REQUIRE(read(status, text, 64) > 0 && close(status) == 0, "it cannot read %s", text);
    struct utsname names;
    uname(&names);
    void *small = malloc(100 + digest % 1000), *large = malloc(64 << 20);
    uint64_t facts[] = {first, getppid(), atol(text), names.nodename[0], (size_t)small, (size_t)large, (size_t)&names};
    for (size_t which = 0; which < sizeof facts / sizeof *facts; which++) digest = mix(digest, facts[which]);
    free(small);
    free(large);
}

/* Its readings are in an order that timing decides, and must stay out of the receipts. */
static void *watch_the_clock(void *unused) {
    for (int64_t before = 0;; usleep(200)) {
        int64_t reading = now(CLOCK_MONOTONIC);
        if (reading < before) _exit(3);
        before = reading;
    }
    return unused;
}

int main(int argc, char **argv) {
    pid_t first = getpid();
    digest = mix(time(NULL), now(CLOCK_REALTIME));
    draw_at_random();

    start(&argc, &argv, 0, "");
    sigset_t mask;
    sigemptyset(&mask);
    sigaddset(&mask, SIGUSR1);
    pthread_t watcher;
    pthread_sigmask(SIG_BLOCK, &mask, NULL);
    pthread_create(&watcher, NULL, watch_the_clock, NULL);
    pthread_sigmask(SIG_UNBLOCK, &mask, NULL);
    signal(SIGUSR1, hear);

    for (int goes_on = 1, round = 0; goes_on; round++) {
        read_clocks();
        wait_for_deadlines();
        draw_at_random();
        be_itself(first);
        digest = pass_round(digest);
        if (rank == 0 && round == 20) puts("under way"), fflush(stdout);
        goes_on = access("stop", F_OK) != 0;
        MPI_Bcast(&goes_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    return pass("clocks");
}
