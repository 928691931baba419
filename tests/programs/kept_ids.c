/* Keeps things that hold the id of one of its threads, and uses them in every step. It also cancels a thread that
 * waits for a condition, which has to unwind through Regrow's library. Once there is a file named `lock`, it keeps a page locked.
 */
#include "testing.h"

#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <time.h>

static void expire(union sigval unused) {}

static void *wait_for_ever(void *unused) {
    pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
    pthread_cond_t never = PTHREAD_COND_INITIALIZER;
    for (pthread_mutex_lock(&mutex);;) pthread_cond_wait(&never, &mutex);
}

/* Gives NULL if the limit on locked memory does not allow it. */
static char *lock_a_page(void) {
    static _Alignas(4096) char page[4096];
    return mlock(page, sizeof page) ? NULL : page;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "STEPS");
    Length length = length_of(argv[1], 1);
    pthread_t thread;
    clockid_t clock;
    pthread_create(&thread, NULL, wait_for_ever, NULL);
    pthread_getcpuclockid(thread, &clock);
    char *locked = NULL;
    int status = open("/proc/thread-self/stat", O_RDONLY);
    for (long step = 0; has_more(&length, step); step++) {
        struct timespec now;
        timer_t timer;
        char text[16];
        struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_notify_function = expire};
        REQUIRE(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0 && timer_delete(timer) == 0, "it can make no timer");
        REQUIRE(clock_gettime(clock, &now) == 0 && clock_getres(clock, &now) == 0, "its thread's clock is gone");
        REQUIRE(pread(status, text, sizeof text, 0) > 0, "its thread's status is gone");
        if (!locked && !access("lock", F_OK)) locked = lock_a_page();
        REQUIRE(!locked || msync(locked, 4096, MS_INVALIDATE), "its memory is no longer locked");
        pass_round(usleep(2000));
    }
    REQUIRE(pthread_cancel(thread) == 0 && pthread_join(thread, NULL) == 0, "its thread cannot be cancelled");
    return pass("kept_ids");
}
