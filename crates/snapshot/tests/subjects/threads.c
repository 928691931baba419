// Threads caught in every awkward place, while the main thread and another take turns to capture.
#include "probe.h"
#include <fenv.h>
#include <stdatomic.h>
#include <time.h>

static atomic_int stop, poked, deaf_ready;
static __thread long own_value;
static int wake[2];

// Its sums live in vector registers, and its rounding mode is its own.
static void *compute(void *seed) {
  typedef double Vector __attribute__((vector_size(16)));
  Vector sum = {0, 0}, step = {1, 2};
  long steps = 0;
  own_value = (long)seed;
  fesetround(FE_UPWARD);
  while (!stop) sum += step, steps++;
  volatile double one = 1, tiny = 1e-30;
  CHECK(sum[0] == steps && sum[1] == 2 * steps && own_value == (long)seed && one + tiny > 1);
  return seed;
}

// Is often parked while it holds the allocator's lock.
static void *allocate(void *unused) {
  for (unsigned i = 0; !stop; i++) {
    char *volatile block = malloc(2000 + i % 300 * 1000);
    block[0] = 1;
    free(block);
  }
  return 0;
}

// Is usually inside the vdso.
static void *watch_clock(void *unused) {
  for (struct timespec now; !stop;) CHECK(clock_gettime(CLOCK_MONOTONIC, &now) == 0);
  return 0;
}

static void *identity(void *value) { return value; }

static void *churn(void *unused) {
  for (pthread_t child; !stop;) {
    void *result;
    CHECK(pthread_create(&child, 0, identity, &child) == 0 && pthread_join(child, &result) == 0 && result == &child);
  }
  return 0;
}

static void poke(int signal) { poked++; }

// Blocks all the signals that it can, and sleeps in a system call that must be restarted.
static void *deaf(void *unused) {
  sigset_t all;
  sigfillset(&all), pthread_sigmask(SIG_BLOCK, &all, 0);
  pthread_setname_np(pthread_self(), "deaf");
  deaf_ready = 1;
  char byte;
  CHECK(read(wake[0], &byte, 1) == 1 && poked == 0);
  pthread_sigmask(SIG_UNBLOCK, &all, 0);
  CHECK(poked == 1);
  return 0;
}

static void *capture_holding_locks(void *unused) {
  pthread_mutex_t recursive = PTHREAD_RECURSIVE_MUTEX_INITIALIZER_NP, checked = PTHREAD_ERRORCHECK_MUTEX_INITIALIZER_NP;
  pthread_rwlock_t shared = PTHREAD_RWLOCK_INITIALIZER;
  pthread_mutex_lock(&recursive), pthread_mutex_lock(&checked), pthread_rwlock_wrlock(&shared);
  probe_die_and_return();
  probe_die_and_return();
  CHECK(pthread_mutex_trylock(&recursive) == 0);
  CHECK(pthread_mutex_unlock(&recursive) == 0 && pthread_mutex_unlock(&recursive) == 0);
  CHECK(pthread_mutex_unlock(&checked) == 0);
  CHECK(pthread_rwlock_unlock(&shared) == 0 && pthread_rwlock_trywrlock(&shared) == 0);
  return 0;
}

int main(void) {
  void *(*roles[])(void *) = {deaf, compute, compute, allocate, watch_clock, churn};
  enum { COUNT = sizeof roles / sizeof *roles };
  pthread_t threads[COUNT], other;
  signal(SIGUSR1, poke);
  CHECK(pipe(wake) == 0);
  for (long i = 0; i < COUNT; i++) pthread_create(&threads[i], 0, roles[i], (void *)i);
  while (!deaf_ready) usleep(100);
  pthread_kill(threads[0], SIGUSR1);

  for (int round = 0; round < 10; round++) {
    watchdog();
    capture_holding_locks(0);
    CHECK(pthread_create(&other, 0, capture_holding_locks, 0) == 0 && pthread_join(other, 0) == 0);
    char name[16];
    CHECK(gettid() == getpid() && pthread_getname_np(threads[0], name, 16) == 0 && !strcmp(name, "deaf"));
    // glibc does this with the very signal that parks threads.
    CHECK(setuid(getuid()) == 0);
  }
  stop = 1;
  CHECK(write(wake[1], "x", 1) == 1);
  for (int i = 0; i < COUNT; i++) CHECK(pthread_join(threads[i], 0) == 0);
  puts("done");
}
