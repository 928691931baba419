// Every kind of mutex that remembers its owner, held and awaited across restores.
#include "probe.h"
#include <stdatomic.h>
#include <threads.h>

static pthread_mutex_t *locked(int type, int robustness, int protocol) {
  pthread_mutex_t *mutex = malloc(sizeof *mutex);
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes), pthread_mutexattr_settype(&attributes, type);
  pthread_mutexattr_setrobust(&attributes, robustness), pthread_mutexattr_setprotocol(&attributes, protocol);
  CHECK(pthread_mutex_init(mutex, &attributes) == 0 && pthread_mutex_lock(mutex) == 0);
  return mutex;
}

static void *contend(void *mutex) {
  CHECK(pthread_mutex_lock(mutex) == 0 && pthread_mutex_unlock(mutex) == 0);
  return 0;
}

static pthread_barrier_t meeting;
static pthread_mutex_t *abandoned;

static void *abandon(void *unused) {
  abandoned = locked(PTHREAD_MUTEX_NORMAL, PTHREAD_MUTEX_ROBUST, PTHREAD_PRIO_NONE);
  pthread_barrier_wait(&meeting), pthread_barrier_wait(&meeting);
  return 0;
}

static pthread_cond_t never = PTHREAD_COND_INITIALIZER;
static void unlock(void *mutex) { CHECK(pthread_mutex_unlock(mutex) == 0); }

static void *wait_to_be_cancelled(void *unused) {
  pthread_mutex_t *mutex = locked(PTHREAD_MUTEX_ERRORCHECK, PTHREAD_MUTEX_STALLED, PTHREAD_PRIO_NONE);
  pthread_cleanup_push(unlock, mutex);
  for (;;) pthread_cond_wait(&never, mutex);
  pthread_cleanup_pop(0);
}

int main(void) {
  enum { KINDS = 12 };
  int types[] = {PTHREAD_MUTEX_NORMAL, PTHREAD_MUTEX_RECURSIVE, PTHREAD_MUTEX_ERRORCHECK};
  pthread_mutex_t *unlocked[KINDS], *waited_with[KINDS], *contended[KINDS];
  pthread_t contenders[KINDS], abandoner, cancelled;
  for (int i = 0; i < KINDS; i++) {
    int type = types[i % 3], robustness = i / 3 % 2, protocol = i / 6;
    unlocked[i] = locked(type, robustness, protocol), waited_with[i] = locked(type, robustness, protocol);
    pthread_create(&contenders[i], 0, contend, contended[i] = locked(type, robustness, protocol));
    // A thread that waits marks the mutex's first word.
    for (atomic_int *word = (atomic_int *)contended[i]; *word != 2 && *word >= 0;) usleep(100);
  }
  pthread_barrier_init(&meeting, 0, 2);
  pthread_create(&abandoner, 0, abandon, 0), pthread_create(&cancelled, 0, wait_to_be_cancelled, 0);
  pthread_barrier_wait(&meeting);
  mtx_t relocked, waited;
  cnd_t condition;
  mtx_init(&relocked, mtx_recursive), mtx_init(&waited, mtx_recursive), cnd_init(&condition);
  mtx_lock(&relocked), mtx_lock(&waited);

  pthread_rwlock_t written = PTHREAD_RWLOCK_INITIALIZER;
  CHECK(pthread_rwlock_wrlock(&written) == 0);

  watchdog();
  probe_die_and_return();
  probe_die_and_return();

  // Another thread may get the former id at any time, so a lock must name its owner before it is next used.
  for (int i = 0; i < KINDS; i++) CHECK(i == 0 || i / 3 % 2 || unlocked[i]->__data.__owner == gettid());
  CHECK(written.__data.__cur_writer == gettid() && pthread_rwlock_unlock(&written) == 0);

  struct timespec past = {0};
  for (int i = 0; i < KINDS; i++) {
    CHECK(pthread_mutex_unlock(unlocked[i]) == 0 && pthread_mutex_trylock(unlocked[i]) == 0);
    CHECK(pthread_cond_clockwait(&never, waited_with[i], CLOCK_MONOTONIC, &past) == ETIMEDOUT);
    CHECK(pthread_mutex_unlock(contended[i]) == 0 && pthread_join(contenders[i], 0) == 0);
  }
  CHECK(mtx_trylock(&relocked) == thrd_success && mtx_unlock(&relocked) == thrd_success);
  CHECK(cnd_timedwait(&condition, &waited, &past) == thrd_timedout);
  pthread_barrier_wait(&meeting);
  CHECK(pthread_join(abandoner, 0) == 0 && pthread_mutex_trylock(abandoned) == EOWNERDEAD);
  CHECK(pthread_cancel(cancelled) == 0 && pthread_join(cancelled, 0) == 0);
  puts("done");
}
