// The kernel joins only mappings with the same flags, and mremap grows only one that is joined.
#include "probe.h"
#include <sys/prctl.h>

enum { HALF = 2 << 20, RW = PROT_READ | PROT_WRITE, PRIVATE = MAP_PRIVATE | MAP_ANONYMOUS, KINDS = 5 };
static const int flags[KINDS] = {0, MAP_NORESERVE}, advice[KINDS] = {0, 0, MADV_HUGEPAGE, MADV_NOHUGEPAGE, MADV_RANDOM};

static char *map(char *at, size_t len, int kind) {
  at = mmap(at, len, RW, PRIVATE | flags[kind] | (at ? MAP_FIXED : 0), -1, 0);
  madvise(at, len, advice[kind]);
  return memset(at, 1, len);
}

int main(void) {
  char *arrays[KINDS];
  for (int kind = 0; kind < KINDS; kind++) arrays[kind] = map(0, 2 * HALF, kind);
  CHECK(prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0) == 0);
  probe_die_and_return();
  CHECK(prctl(PR_GET_THP_DISABLE, 0, 0, 0, 0) == 1);
  for (int kind = 0; kind < KINDS; kind++) {
    map(arrays[kind] + HALF, HALF, kind);
    CHECK(mremap(arrays[kind], 2 * HALF, 4 * HALF, MREMAP_MAYMOVE) != MAP_FAILED);
  }
  puts("done");
}
