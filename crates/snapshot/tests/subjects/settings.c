// What a program has set for its memory and its threads.
#include "probe.h"
#include <sched.h>
#include <sys/resource.h>

enum { PAGE = 4096, RW = PROT_READ | PROT_WRITE, PRIVATE = MAP_PRIVATE | MAP_ANONYMOUS };

static __attribute__((noinline)) long use_stack(void) {
  volatile char array[4 << 20];
  for (long at = sizeof array; at > 0; at -= PAGE) array[at - 1] = 1;
  return array[PAGE - 1];
}

static void split_stack(void) {
  char secret[4 * PAGE];
  CHECK(madvise((void *)(((long)secret + PAGE) & -PAGE), PAGE, MADV_DONTDUMP) == 0);
  volatile char *growing = mmap((void *)(1L << 44), PAGE, RW, PRIVATE | MAP_GROWSDOWN | MAP_FIXED_NOREPLACE, -1, 0);
  probe_die_and_return();
  growing[-1] = use_stack();
}

static void others(void) {
  char *wiped = mmap(0, PAGE, RW, PRIVATE, -1, 0), *left_out = mmap(0, PAGE, RW, PRIVATE, -1, 0);
  char *locked = mmap(0, PAGE, RW, PRIVATE, -1, 0);
  *wiped = 1;
  CHECK(madvise(wiped, PAGE, MADV_WIPEONFORK) == 0 && madvise(left_out, PAGE, MADV_DONTFORK) == 0);
  int is_locked = mlock(locked, PAGE) == 0, status;
  cpu_set_t chosen, found;
  CPU_ZERO(&chosen);
  CPU_SET(sched_getcpu(), &chosen);
  CHECK(sched_setaffinity(0, sizeof chosen, &chosen) == 0 && setpriority(PRIO_PROCESS, 0, 19) == 0);
  probe_die_and_return();
  probe_die_and_return();
  if (fork() == 0) _exit(*wiped || msync(left_out, PAGE, MS_ASYNC) == 0);
  CHECK(wait(&status) > 0 && status == 0 && *wiped);
  CHECK(!is_locked || (msync(locked, PAGE, MS_INVALIDATE) == -1 && errno == EBUSY));
  CHECK(sched_getaffinity(0, sizeof found, &found) == 0 && CPU_EQUAL(&chosen, &found));
  CHECK(getpriority(PRIO_PROCESS, 0) == 19);
}

static void locking_all(void) {
  // A capture's own mappings would exceed a limit that applies.
  int locks = mlockall(MCL_FUTURE | MCL_ONFAULT) == 0 && mmap(0, 1L << 32, PROT_NONE, PRIVATE, -1, 0) != MAP_FAILED;
  if (!locks) munlockall();
  probe_die_and_return();
  CHECK(!locks || (msync(mmap(0, PAGE, RW, PRIVATE, -1, 0), PAGE, MS_INVALIDATE) == -1 && errno == EBUSY));
}

int main(int argc, char **argv) {
  argc == 1 ? others() : argv[1][0] == 's' ? split_stack() : locking_all();
  puts("done");
}
