/* Has one handler for all fatal signals, which reports and exits as Intel's Fortran runtime does. With `crash` it
 * crashes, and the handler raises the signal again. With `guard` it mends its own fault. It goes on until there is a file `stop`. */
#include "testing.h"
#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>

static const char *how;
static volatile char *page;

static void report(int number) {
    char text[64];
    if (!strcmp(how, "guard") && number == SIGSEGV) return (void)mprotect((void *)page, 4096, PROT_READ | PROT_WRITE);
    read(open("/etc/passwd", O_RDONLY), text, sizeof text);
    fprintf(stderr, "severe error %d\n", number);
    if (strcmp(how, "crash")) exit(174);
    signal(number, SIG_DFL), raise(number);
}

int main(int argc, char **argv) {
    int fatal[] = {SIGINT, SIGQUIT, SIGILL, SIGABRT, SIGBUS, SIGFPE, SIGSEGV, SIGTERM, SIGSYS};
    for (size_t at = 0; at < sizeof fatal / sizeof *fatal; at++) signal(fatal[at], report);
    start(&argc, &argv, 1, "HOW");
    how = argv[1], page = mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (strcmp(how, "calm")) *page = 1;
    puts("ready"), fflush(stdout);
    while (!is_told("stop")) usleep(2000);
    return pass("reporter");
}
