/* Sets timers for absolute times on each clock. It goes on until there is a file called `stop`. */
#include "testing.h"
#include <signal.h>
#include <sys/timerfd.h>
#include <time.h>

static const long SECOND = 1000000000, PERIOD = 5000000;

static long now(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

static struct itimerspec at(long time) { return (struct itimerspec){.it_value = {time / SECOND, time % SECOND}}; }

/* It must have about an hour left, however long ago the reading was first taken. */
static void check(const char *kind, clockid_t clock, struct itimerspec left) {
    REQUIRE(3500 < left.it_value.tv_sec && left.it_value.tv_sec <= 3600, "a %s on clock %d has %ld s left of an hour", kind,
            clock, (long)left.it_value.tv_sec);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    const clockid_t clocks[] = {CLOCK_MONOTONIC, CLOCK_REALTIME, CLOCK_BOOTTIME, CLOCK_PROCESS_CPUTIME_ID};
    timer_t timers[4];
    for (int i = 0; i < 4; i++) timer_create(clocks[i], &(struct sigevent){.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGALRM}, &timers[i]);
    while (!is_told("stop")) {
        for (int i = 0; i < 4; i++) {
            struct itimerspec setting = at(now(clocks[i]) + 3600 * SECOND), left;
            REQUIRE(!timer_settime(timers[i], TIMER_ABSTIME, &setting, NULL), "a timer cannot be set");
            timer_gettime(timers[i], &left), check("timer", clocks[i], left);
            if (i == 3) continue;
            int descriptor = timerfd_create(clocks[i], 0);
            REQUIRE(!timerfd_settime(descriptor, TFD_TIMER_ABSTIME, &setting, NULL), "a timerfd cannot be set");
            timerfd_gettime(descriptor, &left), check("timerfd", clocks[i], left);
            /* One whose time has passed strikes at once, and has missed some periods. */
            uint64_t periods = 0;
            setting = at(1), setting.it_interval.tv_nsec = PERIOD;
            timerfd_settime(descriptor, TFD_TIMER_ABSTIME, &setting, NULL);
            REQUIRE(read(descriptor, &periods, sizeof periods) > 0 && periods > 1, "it has missed no period");
            close(descriptor);
        }
        usleep(1000), pass_round(0);
    }
    return pass("deadlines");
}
