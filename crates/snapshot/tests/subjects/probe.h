// What support/probe.rs offers, and what every subject needs.
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

long probe_capture(void);
int probe_save(void);
void probe_crash(void);
void probe_die_and_return(void);

#define CHECK(condition)                                                                     \
  do {                                                                                       \
    if (!(condition)) {                                                                      \
      dprintf(2, "%s:%d: not true: %s (errno %d)\n", __FILE__, __LINE__, #condition, errno); \
      _exit(2);                                                                              \
    }                                                                                        \
  } while (0)

// A restore that hangs must fail the test, not stall it. Set anew by each call.
static inline void watchdog(void) { alarm(300); }
