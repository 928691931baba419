// Moves stdout about, as models do to give each rank a file of its own.
#include "probe.h"

static void say(const char *line) { CHECK(write(1, line, strlen(line)) > 0); }

int main(void) {
  say("at first\n");
  int saved = dup(1);
  CHECK(dup2(open("redirected", O_RDWR | O_CREAT, 0644), 1) == 1);
  say("into ");
  probe_die_and_return();
  say("a file\n");
  char text[32] = "";
  CHECK(pread(1, text, 31, 0) > 0 && !strcmp(text, "into a file\n"));

  CHECK(dup2(open("/dev/null", O_WRONLY), 1) == 1 && close(0) == 0);
  probe_die_and_return();
  say("unseen\n");

  CHECK(dup2(saved, 1) == 1 && dup2(1, 2) == 2);
  probe_die_and_return();
  CHECK(write(2, "by way of stderr\n", 17) == 17);
  probe_die_and_return();
  say("done\n");
}
