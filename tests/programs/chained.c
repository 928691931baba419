/* A forked child asks for the rank's handlers, and calls them from its own. The rank then asks for one that was reset. */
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
    struct sigaction once = {.sa_handler = count, .sa_flags = SA_RESETHAND};
    sigaction(SIGTERM, &once, NULL), raise(SIGTERM), sigaction(SIGTERM, NULL, &once);
    REQUIRE(once.sa_handler == SIG_DFL && !(once.sa_flags & SA_SIGINFO), "it has a flag that it did not set");
    return pass("chained");
}
