/* Rank 1 has children print in the ways that shell commands do, before a failure and after it. */
#include "testing.h"
#include <fcntl.h>
#include <signal.h>
#include <sys/wait.h>

static void run(const char *command) { REQUIRE(system(command) == 0, "`%s` failed", command); }

static void have_children_print(void) {
    int out = dup(1), err = dup(2);
    run("echo one; echo two >/dev/stdout; echo three");
    run("seq 100000 | sed s/^/n/");
    dup2(1, 2);
    run("echo four; echo five >&2; echo six");

    int log = open("log", O_WRONLY | O_CREAT | O_APPEND, 0666);
    dup2(log, 1), dup2(log, 2), close(log);
    run("echo a; echo b >>log; echo c >&2; cp log saved");
    dup2(out, 1), dup2(err, 2), close(out), close(err);

    signal(SIGCHLD, SIG_IGN);
    if (fork() == 0) execlp("echo", "echo", "seven", NULL);
    REQUIRE(wait(NULL) == -1, "an ignored child was waited for");
    signal(SIGCHLD, SIG_DFL);
    puts("eight"), fflush(stdout);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    if (rank == 1) have_children_print();
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("under way"), fflush(stdout);
    while (!is_told("stop")) usleep(2000);
    if (rank == 1) {
        have_children_print();
        run("(while [ ! -e go ]; do sleep 0.05; done; echo late) &");
        run("touch go");
    }
    while (!is_told("end")) usleep(2000);
    MPI_Finalize();
}
