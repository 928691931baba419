// Every kind of descriptor that can come back. The doomed process writes on a little before it dies.
#include "probe.h"
#include <sys/eventfd.h>
#include <sys/file.h>

static int create(const char *path, int flags) {
  int fd = open(path, O_CREAT | flags, 0666);
  CHECK(fd >= 0 && fchmod(fd, 0666) == 0);
  return fd;
}

static long size_of(int fd) {
  struct stat status;
  CHECK(fstat(fd, &status) == 0);
  return status.st_size;
}

static int count_descriptors(void) {
  int count = 0;
  for (int fd = 0; fd < 1024; fd++) {
    char path[32], name[64] = "";
    sprintf(path, "/proc/self/fd/%d", fd);
    count += readlink(path, name, 63) > 0 && !strstr(name, "regrow-staging");
  }
  return count;
}

// Only another process can see our locks.
static void check_locks(void) {
  if (fork() == 0) {
    struct flock posix = {.l_type = F_WRLCK}, open_file = {.l_type = F_WRLCK};
    CHECK(flock(open("flocked", O_RDWR), LOCK_SH | LOCK_NB) == -1);
    CHECK(fcntl(open("ranged", O_RDWR), F_GETLK, &posix) == 0 && posix.l_start == 10 && posix.l_len == 5);
    CHECK(fcntl(open("owned", O_RDWR), F_GETLK, &open_file) == 0 && open_file.l_type == F_RDLCK);
    _exit(0);
  }
  int status;
  CHECK(wait(&status) > 0 && status == 0);
}

int main(void) {
  int input = create("input", O_RDWR), twin = fcntl(input, F_DUPFD_CLOEXEC, 900), apart = open("input", O_RDWR);
  CHECK(pwrite(input, "abcdefghij", 10, 0) == 10);
  int log = create("log", O_WRONLY | O_APPEND), common = create("common", O_WRONLY | O_TRUNC);
  CHECK(write(log, "0", 1) == 1);
  int scratch = create("scratch", O_WRONLY), scratch_reader = open("scratch", O_RDONLY);
  CHECK(unlink("scratch") == 0 && pwrite(scratch, "far", 3, 1L << 32) == 3);
  // This one cannot be opened again, as on a file system that needs a name for that.
  int shut = create("shut", O_RDWR);
  CHECK(unlink("shut") == 0 && fchmod(shut, 0) == 0 && write(shut, "kept", 4) == 4);
  int null = open("/dev/null", O_WRONLY), random = open("/dev/urandom", O_RDONLY), self = open("/proc/self/stat", 0);
  int ends[2], orphan[2], counter = eventfd(0, EFD_NONBLOCK);
  CHECK(pipe2(ends, O_NONBLOCK) == 0 && pipe(orphan) == 0 && write(orphan[1], "z", 1) == 1 && close(orphan[1]) == 0);

  CHECK(flock(create("flocked", O_RDWR), LOCK_EX) == 0);
  int ranged = create("ranged", O_RDWR);
  // Mapped as well, so that hashing and mapping it both have a chance to drop the lock.
  CHECK(write(ranged, "r", 1) == 1 && mmap(0, 1, PROT_READ, MAP_PRIVATE, ranged, 0) != MAP_FAILED);
  CHECK(fcntl(ranged, F_SETLK, &(struct flock){.l_type = F_WRLCK, .l_start = 10, .l_len = 5}) == 0);
  CHECK(fcntl(create("owned", O_RDWR), F_OFD_SETLK, &(struct flock){.l_type = F_RDLCK}) == 0);
  int directory = open(".", O_RDONLY | O_DIRECTORY), descriptors = count_descriptors();

  for (int round = 0; round < 4; round++) {
    watchdog();
    char byte, text[16];
    CHECK(write(scratch, "0123" + round, 1) == 1 && write(ends[1], "pq", 2) == 2 && eventfd_write(counter, 5) == 0);
    int doomed = probe_save();
    CHECK(write(log, "+", 1) == 1 && write(common, "+", 1) == 1);
    if (doomed) {
      // As another rank would, beyond the size at the capture.
      CHECK(pwrite(common, "!", 1, 100 + round) == 1);
      probe_crash();
    }

    CHECK(read(input, &byte, 1) == 1 && byte == 'a' + 2 * round && read(twin, &byte, 1) == 1 && byte == 'b' + 2 * round);
    CHECK(read(apart, &byte, 1) == 1 && byte == 'a' + round);
    CHECK(fcntl(twin, F_GETFD) == FD_CLOEXEC && fcntl(input, F_GETFD) == 0 && !(fcntl(input, F_GETFL) & O_NONBLOCK));
    // A restore leaves contents alone, so what a doomed process appended is still there.
    CHECK(size_of(log) == 1 + (round + 1) * (strcmp(getenv("PROBE_MODE"), "crash") ? 1 : 2));
    CHECK(fcntl(log, F_GETFL) & O_APPEND && lseek(common, 0, SEEK_CUR) == round + 1);
    CHECK(size_of(common) == (strcmp(getenv("PROBE_MODE"), "crash") ? 1 : 101) + round);
    CHECK(read(scratch_reader, &byte, 1) == 1 && byte == '0' + round && read(scratch, &byte, 1) == -1);
    CHECK(pread(scratch_reader, text, 9, 1L << 32) == 3 && !memcmp(text, "far", 3));
    CHECK(pread(shut, text, 9, 0) == 4 && !memcmp(text, "kept", 4) && lseek(shut, 0, SEEK_CUR) == 4);
    CHECK(write(null, "x", 1) == 1 && read(random, text, 8) == 8 && pread(self, text, 15, 0) == 15 && atoi(text) == getpid());
    CHECK(read(ends[0], &byte, 1) == 1 && byte == "pq"[round % 2] && fcntl(ends[0], F_GETFL) & O_NONBLOCK);
    CHECK(faccessat(directory, "input", R_OK, 0) == 0 && count_descriptors() == descriptors);
    check_locks();
  }
  char rest[16];
  eventfd_t total;
  CHECK(read(ends[0], rest, 16) == 4 && read(orphan[0], rest, 16) == 1 && read(orphan[0], rest, 16) == 0);
  CHECK(eventfd_read(counter, &total) == 0 && total == 20 && eventfd_read(counter, &total) == -1);
  puts("done");
}
