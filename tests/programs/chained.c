/* A forked child asks for the rank's handlers, and calls them from its own. */
#include "testing.h"

#include <signal.h>
#include <sys/wait.h>

static void (*earlier)(int);
static volatile sig_atomic_t calls;

static void count(int number) { calls++; }
static void chain(int number) { earlier(number); }

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    int numbers[] = {SIGTERM, SIGUSR1}, status = -1;
    for (int at = 0; at < 2; at++) {
        signal(numbers[at], count);
        pid_t child = fork();
        if (child == 0) _exit((earlier = signal(numbers[at], chain)) != count || raise(numbers[at]) || calls != 1);
        waitpid(child, &status, 0);
        REQUIRE(status == 0, "the child was given another handler of signal %d", numbers[at]);
    }
    return pass("chained");
}
