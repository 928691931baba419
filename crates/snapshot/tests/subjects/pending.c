// Signals that are pending at a capture.
#include "probe.h"
#include <sys/time.h>
#include <time.h>

static void wait_until_pending(int signal) {
  for (sigset_t set; sigpending(&set), !sigismember(&set, signal);) usleep(100);
}

// Gives its value, or -1 if it is not pending.
static int take(int signal, int code) {
  sigset_t set;
  siginfo_t info;
  sigemptyset(&set), sigaddset(&set, signal);
  if (sigtimedwait(&set, &info, &(struct timespec){0}) < 0) return -1;
  CHECK(info.si_code == code);
  return info.si_value.sival_int;
}

static void *take_nothing(void *unused) {
  CHECK(take(SIGRTMIN + 1, SI_QUEUE) == -1 && take(SIGRTMIN, SI_QUEUE) == 1);
  return 0;
}

static void *capture(void *unused) {
  probe_die_and_return();
  return 0;
}

static void run_in_thread(void *(*function)(void *)) {
  pthread_t thread;
  CHECK(pthread_create(&thread, 0, function, 0) == 0 && pthread_join(thread, 0) == 0);
}

static void queued(void) {
  for (int value = 1; value <= 3; value++) sigqueue(getpid(), SIGRTMIN, (union sigval){value});
  for (int value = 4; value <= 5; value++) pthread_sigqueue(pthread_self(), SIGRTMIN + 1, (union sigval){value});
  timer_t once, periodic;
  timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGUSR1, .sigev_value.sival_int = 6}, &once);
  timer_create(CLOCK_MONOTONIC, &(struct sigevent){.sigev_signo = SIGRTMAX, .sigev_value.sival_int = 7}, &periodic);
  timer_settime(once, 0, &(struct itimerspec){{0, 0}, {0, 1}}, 0);
  timer_settime(periodic, 0, &(struct itimerspec){{0, 100000}, {0, 1}}, 0);
  wait_until_pending(SIGUSR1), wait_until_pending(SIGRTMAX);
  probe_die_and_return();
  probe_die_and_return();
  run_in_thread(take_nothing);
  CHECK(take(SIGRTMIN, SI_QUEUE) == 2 && take(SIGRTMIN, SI_QUEUE) == 3 && take(SIGRTMIN, SI_QUEUE) == -1);
  CHECK(take(SIGRTMIN + 1, SI_QUEUE) == 4 && take(SIGRTMIN + 1, SI_QUEUE) == 5 && take(SIGRTMIN + 1, SI_QUEUE) == -1);
  CHECK(take(SIGUSR1, SI_TIMER) == 6 && take(SIGUSR1, SI_TIMER) == -1 && take(SIGRTMAX, SI_TIMER) == 7);
}

static void alarm_clock(void) {
  struct itimerval timer = {{1000, 0}, {0, 1}};
  setitimer(ITIMER_REAL, &timer, 0);
  wait_until_pending(SIGALRM);
  probe_die_and_return();
  CHECK(sigwaitinfo(&(sigset_t){{1 << (SIGALRM - 1)}}, 0) == SIGALRM);
  CHECK(getitimer(ITIMER_REAL, &timer) == 0 && timer.it_interval.tv_sec == 1000 && timer.it_value.tv_sec > 0);
}

static void of_a_parked_thread(void) {
  pthread_sigqueue(pthread_self(), SIGRTMIN, (union sigval){8});
  run_in_thread(capture);
  CHECK(take(SIGRTMIN, SI_QUEUE) == 8);
}

static void own_termination(void) {
  kill(getpid(), SIGTERM);
  probe_die_and_return();
  CHECK(take(SIGTERM, SI_USER) != -1);
}

static pthread_barrier_t barrier;

static void *take_own(void *value) {
  pthread_barrier_wait(&barrier);
  siginfo_t info;
  CHECK(take(SIGRTMIN, SI_QUEUE) == (long)value && take(SIGRTMIN, SI_QUEUE) == (long)value + 10);
  CHECK(sigtimedwait(&(sigset_t){{1 << (SIGUSR1 - 1)}}, &info, &(struct timespec){0}) == SIGUSR1);
  CHECK(info.si_pid == getpid() && info.si_value.sival_int == (long)value);
  return 0;
}

static void of_several_threads(void) {
  pthread_t threads[4];
  pthread_barrier_init(&barrier, 0, 5);
  for (long i = 0; i < 4; i++) {
    pthread_create(&threads[i], 0, take_own, (void *)i);
    pthread_sigqueue(threads[i], SIGRTMIN, (union sigval){i});
    pthread_sigqueue(threads[i], SIGRTMIN, (union sigval){i + 10});
    pthread_sigqueue(threads[i], SIGUSR1, (union sigval){i});
  }
  sigqueue(getpid(), SIGRTMIN, (union sigval){20});
  probe_die_and_return();
  probe_die_and_return();
  pthread_barrier_wait(&barrier);
  for (int i = 0; i < 4; i++) pthread_join(threads[i], 0);
  CHECK(take(SIGRTMIN, SI_QUEUE) == 20 && take(SIGRTMIN, SI_QUEUE) == -1 && take(SIGUSR1, SI_QUEUE) == -1);
}

int main(int argc, char **argv) {
  sigset_t all;
  sigfillset(&all), sigprocmask(SIG_BLOCK, &all, 0);
  if (!strcmp(argv[1], "queued")) queued();
  if (!strcmp(argv[1], "alarm")) alarm_clock();
  if (!strcmp(argv[1], "parked")) of_a_parked_thread();
  if (!strcmp(argv[1], "termination")) own_termination();
  if (!strcmp(argv[1], "several")) of_several_threads();
  puts("done");
}
