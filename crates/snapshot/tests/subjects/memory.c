// Every kind of mapping, and a heap and a stack that grow after each restore.
#include "probe.h"
#include <sys/auxv.h>
#include <time.h>

enum { PAGE = 4096, RW = PROT_READ | PROT_WRITE, PRIVATE = MAP_PRIVATE | MAP_ANONYMOUS };

static long descend(int depth) {
  volatile char frame[PAGE];
  frame[0] = depth;
  if (depth == 0) probe_die_and_return();
  return (depth ? descend(depth - 1) : 0) + frame[0];
}

static char *map_file(const char *path, int protection, int flags) {
  int fd = open(path, O_RDWR | O_CREAT, 0644);
  CHECK(ftruncate(fd, 3 * PAGE) == 0 && pwrite(fd, "file", 4, PAGE) == 4);
  // The fourth page is beyond the end of the file, and cannot be read.
  char *map = mmap(0, 4 * PAGE, protection, flags, fd, 0);
  CHECK(map != MAP_FAILED && close(fd) == 0);
  return map;
}

static int is_readable(void *address) {
  int ends[2];
  CHECK(pipe(ends) == 0);
  int readable = write(ends[1], address, 1) == 1;
  close(ends[0]), close(ends[1]);
  return readable;
}

static void sparse(void) {
  long len = 1L << 40, stride = len / 8;
  char *vast = mmap(0, len, RW, PRIVATE | MAP_NORESERVE, -1, 0);
  CHECK(vast != MAP_FAILED);
  for (long at = 0; at < len; at += stride) vast[at] = 1;
  probe_die_and_return();
  probe_die_and_return();
  for (long at = 0; at < len; at += stride) CHECK(vast[at] == 1 && vast[at + stride / 2] == 0);
}

static long use_stack(long mib) {
  volatile char array[mib << 20];
  for (long at = mib << 20; at > 0; at -= PAGE) array[at - 1] = 1;
  return array[PAGE - 1];
}

// A new mapping must go where it would have gone, and must leave the stack its room.
static void large_stack(long mib) {
  char *before = mmap(0, 1 << 30, PROT_NONE, PRIVATE, -1, 0);
  munmap(before, 1 << 30);
  probe_die_and_return();
  char *after = mmap(0, 1 << 30, PROT_NONE, PRIVATE, -1, 0);
  CHECK(labs(after - before) < 1L << 42 && mmap(0, PAGE, RW, PRIVATE, -1, 0) != MAP_FAILED && use_stack(mib));
}

static void every_kind(void) {
  char *table = map_file("table", RW, MAP_PRIVATE);
  char *deleted = map_file("deleted", PROT_READ, MAP_PRIVATE), *ours = 0;
  unlink("deleted");
  table[0] = 'p';
  char *hidden = mmap(0, PAGE, RW, PRIVATE, -1, 0);
  hidden[9] = 'h';
  mprotect(hidden, PAGE, PROT_NONE);
  long count = 2 << 20, *field = calloc(count, sizeof *field);
  unsigned long vdso = getauxval(AT_SYSINFO_EHDR);

  for (int round = 1; round <= 6; round++) {
    watchdog();
    for (long i = 0; i < count; i++) field[i] += i * round;
    char *grown = sbrk(1 << 20);
    CHECK(grown != (void *)-1);
    memset(grown, round, 1 << 20);
    int fd = memfd_create("regrow-log", 0), pid = getpid();
    ours = mmap(0, PAGE, PROT_NONE, MAP_SHARED, fd, 0);
    close(fd);

    printf("%ld\n", descend(round * 200));

    if (getpid() != pid) CHECK(msync(ours, PAGE, MS_ASYNC) == -1 && errno == ENOMEM);
    for (long i = 0; i < count; i++) CHECK(field[i] == i * round * (round + 1) / 2);
    CHECK(grown[12345] == round);
    CHECK(table[0] == 'p' && table[PAGE] == 'f' && deleted[PAGE] == 'f' && !is_readable(hidden));
    struct timespec now;
    CHECK(clock_gettime(CLOCK_MONOTONIC, &now) == 0 && memcmp((void *)vdso, "\177ELF", 4) == 0);
  }
  mprotect(hidden, PAGE, PROT_READ);
  CHECK(hidden[9] == 'h');
}

int main(int argc, char **argv) {
  setlinebuf(stdout);
  if (argc == 1) every_kind();
  else if (!strcmp(argv[1], "sparse")) sparse();
  else large_stack(atol(argv[1]));
  puts("done");
}
