// Writes to descriptor 7, which it does not expect to be the same after a restore.
#include "probe.h"

int main(void) {
  CHECK(write(7, "before", 6) == 6);
  probe_die_and_return();
  CHECK(write(7, "after", 5) == 5);
  for (int fd = 3; fd < 64; fd++) CHECK(fd == 7 || fcntl(fd, F_GETFD) == -1);
}
