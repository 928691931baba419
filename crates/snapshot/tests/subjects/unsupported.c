// Holds one of everything that cannot come back, then lets it all go. With an argument, only a socket.
#include "probe.h"
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/syscall.h>

static pthread_barrier_t meeting;

static void *stubborn(void *unused) {
  long all = -1;
  pthread_setname_np(pthread_self(), "stubborn");
  syscall(SYS_rt_sigprocmask, SIG_BLOCK, &all, 0, 8);
  pthread_barrier_wait(&meeting);
  pthread_barrier_wait(&meeting);
  syscall(SYS_rt_sigprocmask, SIG_UNBLOCK, &all, 0, 8);
  return 0;
}

int main(int argc, char **argv) {
  setlinebuf(stdout);
  watchdog();
  int sock = socket(AF_UNIX, SOCK_STREAM, 0), ends[2];
  if (argc > 1) return probe_save();

  CHECK(pipe(ends) == 0);
  if (fork() == 0) {
    char byte;
    close(ends[1]);
    _exit(read(ends[0], &byte, 1));
  }
  close(ends[0]);
  int poller = epoll_create1(0), device = open("/dev/ptmx", O_RDWR | O_NOCTTY);
  void *shared = mmap(0, 4096, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_t thread;
  pthread_barrier_init(&meeting, 0, 2);
  pthread_create(&thread, 0, stubborn, 0);
  pthread_barrier_wait(&meeting);

  CHECK(probe_capture() == -1);

  pthread_barrier_wait(&meeting);
  pthread_join(thread, 0);
  close(sock), close(ends[1]), close(poller), close(device), munmap(shared, 4096), wait(0);
  puts("released");
  if (probe_capture() > 0) puts("captured");
}
