/* Each thread makes one of the waits that the kernel does not restart, while the main thread takes checkpoints.
 *
 * The endless waits last until there is a file called `stop`, and are then ended by a signal, or cancelled. The others are
 * made again and again, and each must last as long as it was asked to. */
#include "testing.h"
#include <atomic>
#include <cerrno>
#include <csignal>
#include <ctime>
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <semaphore.h>
#include <sys/select.h>
#include <sys/syscall.h>

static const long MILLISECOND = 1000000, SECOND = 1000 * MILLISECOND, A_DAY = 86400000;
static std::atomic<int> has_stopped, unwound;
static std::atomic<const char *> broken;
static sigset_t only_usr2;

static long now(clockid_t clock) {
    timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

static timespec at(long time) { return {time / SECOND, time % SECOND}; }

/* Each says whether it ran to its end. */
#define WAIT(name, ...)                                                                            \
    {name, [](long ms) -> bool {                                                                   \
         [[maybe_unused]] timespec length = at(ms * MILLISECOND);                                  \
         [[maybe_unused]] timeval coarse = {ms / 1000, ms % 1000 * 1000};                          \
         __VA_ARGS__;                                                                              \
     }}

static const struct Wait {
    const char *name;
    bool (*make)(long milliseconds);
} WAITS[] = {
    WAIT("nanosleep", return nanosleep(&length, &length) == 0),
    WAIT("SYS_nanosleep", return syscall(SYS_nanosleep, &length, NULL) == 0),
    WAIT("clock_nanosleep", timespec end = at(now(CLOCK_MONOTONIC) + ms * MILLISECOND);
         return clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL) == 0),
    WAIT("sem_timedwait", sem_t empty; sem_init(&empty, 0, 0); timespec end = at(now(CLOCK_REALTIME) + ms * MILLISECOND);
         return sem_timedwait(&empty, &end) == -1 && errno == ETIMEDOUT),
    WAIT("futex", int word = 0; return syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, &length) == -1 && errno == ETIMEDOUT),
    WAIT("poll", return poll(NULL, 0, ms) == 0),
    WAIT("ppoll", return ppoll(NULL, 0, &length, &only_usr2) == 0),
    WAIT("select", return select(0, NULL, NULL, NULL, &coarse) == 0),
    WAIT("SYS_select", return syscall(SYS_select, 0, NULL, NULL, NULL, &coarse) == 0),
    WAIT("pselect", return pselect(0, NULL, NULL, NULL, &length, &only_usr2) == 0),
    WAIT("sigtimedwait", return sigtimedwait(&only_usr2, NULL, &length) == -1 && errno == EAGAIN),
    /* The last two have no timeout. */
    WAIT("pause", return pause() == 0),
    WAIT("sigsuspend", return sigsuspend(&only_usr2) == 0),
};
enum { ALL = sizeof WAITS / sizeof *WAITS, TIMED = ALL - 2 };

/* It is longer than the time between checkpoints, so a wait that began afresh at each would never end. */
static const long LENGTH = 1500;
static std::atomic<int> waits_made[TIMED], is_woken[ALL];

static void *wait_repeatedly(void *which) {
    for (const Wait &wait = WAITS[(long)which];; waits_made[(long)which]++) {
        long began = now(CLOCK_MONOTONIC);
        if (!wait.make(LENGTH) || now(CLOCK_MONOTONIC) - began < LENGTH * MILLISECOND * 9 / 10) broken = wait.name;
    }
}

static void *wait_for_signal(void *which) {
    if (WAITS[(long)which].make(A_DAY) || !has_stopped) broken = WAITS[(long)which].name;
    is_woken[(long)which] = 1;
    return NULL;
}

static void *wait_to_be_cancelled(void *) {
    struct Guard {
        ~Guard() { unwound++; }
    } guard;
    sleep(A_DAY / 1000);
    broken = "sleep";
    return NULL;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    sigaddset(&only_usr2, SIGUSR2);
    signal(SIGUSR1, [](int) {});
    pthread_t repeating, endless[ALL], cancelled;
    for (long which = 0; which < TIMED; which++) pthread_create(&repeating, NULL, wait_repeatedly, (void *)which);
    for (long which = 0; which < ALL; which++) pthread_create(&endless[which], NULL, wait_for_signal, (void *)which);
    pthread_create(&cancelled, NULL, wait_to_be_cancelled, NULL);

    while (!is_told("stop")) usleep(5000);
    for (auto &made : waits_made)
        for (int before = made; made == before; usleep(5000)) MPI_Wtime();
    has_stopped = 1;
    for (long which = 0; which < ALL; which++)
        for (; !is_woken[which]; usleep(5000)) pthread_kill(endless[which], SIGUSR1);
    pthread_cancel(cancelled), pthread_join(cancelled, NULL);
    REQUIRE(!broken, "%s ended early", broken.load());
    REQUIRE(unwound == 1, "a thread that was cancelled in its sleep was not unwound");
    return pass("sleepers");
}
