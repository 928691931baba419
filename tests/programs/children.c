/* Rank 1 starts children in each of the usual ways, and tells the others what it learnt from them. Then all pass
 * messages round, until there is a file called `stop`. With `linger`, the last child is still running by then. */
#include "testing.h"
#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>

extern char **environ;
static uint64_t digest;

static void await(pid_t child, int code) {
    int status;
    REQUIRE(waitpid(child, &status, 0) == child && WEXITSTATUS(status) == code, "a child ended with %d", status);
    digest = mix(digest, child);
}

static void start_children(void) {
    char line[64];
    FILE *from = popen("echo popen >>ran; date +%N", "r");
    REQUIRE(fgets(line, sizeof line, from) && pclose(from) == 0, "nothing came from a child");
    digest = mix(digest, atol(line));

    FILE *to = popen("tee -a ran", "w");
    REQUIRE(fputs("piped\n", to) >= 0 && pclose(to) == 0, "nothing went to a child");

    int shared = open("shared", O_WRONLY | O_CREAT | O_TRUNC, 0666);
    REQUIRE(write(shared, "before\n", 7) == 7, "the file cannot be written");
    pid_t child = fork();
    if (child == 0) {
        dup2(shared, 1);
        execlp("sh", "sh", "-c", "echo forked >>ran; echo child; exit 3", NULL);
    }
    await(child, 3);
    REQUIRE(write(shared, "after\n", 6) == 6, "the file cannot be written");

    char *arguments[] = {"sh", "-c", "echo spawned >>ran; echo spawned at $(date +%N)", NULL};
    REQUIRE(posix_spawnp(&child, "sh", NULL, NULL, arguments, environ) == 0, "sh cannot be spawned");
    await(child, 0);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "finish|linger");
    if (rank == 1) start_children();
    if (rank == 1 && !strcmp(argv[1], "linger")) REQUIRE(popen("cat >>ran", "w"), "cat cannot be started");
    long round = 0;
    for (int goes_on = 1; goes_on; round++) {
        digest = pass_round(digest);
        usleep(2000);
        if (rank == 0 && round == 20) puts("under way"), fflush(stdout);
        goes_on = access("stop", F_OK) != 0;
        MPI_Bcast(&goes_on, 1, MPI_INT, 0, MPI_COMM_WORLD);
    }
    if (rank == 1) start_children();
    MPI_Finalize();
}
