// Captures while the loader's lock is held: first by the capturing thread, then by a parked one.
#include "probe.h"
#include <link.h>

static pthread_barrier_t meeting;

static int capture(struct dl_phdr_info *object, size_t size, void *unused) {
  probe_die_and_return();
  return 1;
}

static int linger(struct dl_phdr_info *object, size_t size, void *unused) {
  pthread_barrier_wait(&meeting);
  pthread_barrier_wait(&meeting);
  return 1;
}

static int leave(struct dl_phdr_info *object, size_t size, void *unused) { return 1; }

static void *hold_lock(void *unused) {
  dl_iterate_phdr(linger, 0);
  return 0;
}

int main(void) {
  watchdog();
  dl_iterate_phdr(capture, 0);

  pthread_t thread;
  pthread_barrier_init(&meeting, 0, 2);
  pthread_create(&thread, 0, hold_lock, 0);
  pthread_barrier_wait(&meeting);
  probe_die_and_return();
  pthread_barrier_wait(&meeting);
  pthread_join(thread, 0);

  dl_iterate_phdr(leave, 0);
  puts("done");
}
