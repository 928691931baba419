// Holds what belongs to the machine, as the probe takes all to do that is called `machine-...`.
#include "probe.h"
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

static pthread_barrier_t meeting;

static int make(const char *path) {
  int fd = open(path, O_WRONLY | O_CREAT, 0644);
  CHECK(write(fd, "old", 3) == 3 && close(fd) == 0);
  return open(path, O_RDONLY);
}

static void *watch_itself(void *unused) {
  char line[32] = "";
  int statistics = open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC);
  pthread_barrier_wait(&meeting);
  pthread_barrier_wait(&meeting);
  CHECK(pread(statistics, line, sizeof line - 1, 0) > 0 && atoi(line) == gettid());
  CHECK(fcntl(statistics, F_GETFD) == FD_CLOEXEC);
  return 0;
}

static int connected(int kind) {
  struct sockaddr_un address = {AF_UNIX, "./machine-service"};
  int server = socket(AF_UNIX, kind, 0), client = socket(AF_UNIX, kind, 0);
  CHECK(bind(server, (void *)&address, sizeof address) == 0 && (kind == SOCK_DGRAM || listen(server, 1) == 0));
  CHECK(connect(client, (void *)&address, sizeof address) == 0 && close(server) == 0 && unlink(address.sun_path) == 0);
  return client;
}

int main(void) {
  char text[3] = "";
  int changed = make("machine-changed"), deleted = make("machine-deleted");
  char *mapped[] = {mmap(0, 3, PROT_READ, MAP_SHARED, changed, 0), mmap(0, 3, PROT_READ, MAP_PRIVATE, deleted, 0)};
  char *same = mmap(0, 3, PROT_READ | PROT_WRITE, MAP_PRIVATE, make("machine-same"), 0);
  same[0] = 'e';
  int stream = connected(SOCK_STREAM), log = connected(SOCK_DGRAM);
  pthread_t thread;
  watchdog();
  pthread_barrier_init(&meeting, 0, 2);
  pthread_create(&thread, 0, watch_itself, 0);
  pthread_barrier_wait(&meeting);
  CHECK(read(changed, text, 1) == 1);

  probe_die_and_return();
  probe_die_and_return();

  CHECK(read(changed, text, 3) == 2 && !memcmp(text, "ld", 2) && read(deleted, text, 3) == 3 && !memcmp(text, "old", 3));
  for (int i = 0; i < 2; i++) CHECK(madvise(mapped[i], 3, MADV_DONTNEED) == 0 && !strcmp(mapped[i], "old"));
  CHECK(!strcmp(same, "eld") && madvise(same, 3, MADV_DONTNEED) == 0 && !strcmp(same, "old"));
  struct pollfd polled = {stream, POLLIN};
  CHECK(poll(&polled, 1, 0) == 1 && polled.revents & POLLHUP && send(log, "", 1, MSG_NOSIGNAL) == -1);
  pthread_barrier_wait(&meeting);
  pthread_join(thread, 0);
  puts("done");
}
