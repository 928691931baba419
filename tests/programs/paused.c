/* Writes a line to `log`, or makes a directory, once there is a file called `go`, in the way that its argument says. Before that it puts the
 * id of the process that will write in `ready`. It ends when there is a file called `stop`. */
#include "testing.h"
#include <fcntl.h>
#include <linux/fs.h>
#include <signal.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/wait.h>

static void await(const char *name) {
    while (access(name, F_OK) != 0) usleep(2000);
}

static void gate(void) {
    prctl(PR_SET_PTRACER, PR_SET_PTRACER_ANY);
    FILE *id = fopen("id", "w");
    REQUIRE(id && fprintf(id, "%d", getpid()) > 0 && !fclose(id) && !rename("id", "ready"), "there is no `ready`");
    await("go");
}

static void write_line(int flags, int again) {
    int log = open("log", O_CREAT | O_WRONLY | flags, 0644);
    gate();
    REQUIRE(write(log, "line\n", 5) == 5, "the log cannot be written");
    REQUIRE(!again || pwrite(log, "la", 2, 0) == 2, "the log cannot be written over");
    REQUIRE(close(log) == 0, "the log cannot be closed");
}

/* Few file systems can, so the process's name shows that the call has returned. The first call raises a fence. */
static void clone_range(void) {
    int log = open("log", O_CREAT | O_RDWR, 0644);
    struct file_clone_range range = {.src_fd = log};
    ioctl(log, FICLONERANGE, &range);
    gate();
    ioctl(log, FICLONERANGE, &range);
    prctl(PR_SET_NAME, "returned");
    await("stop");
    _exit(0);
}

/* A signal leads to the second write, since any look at a file could end the claim of the first. */
static void write_over(int adjoins) {
    sigset_t next;
    int log = open("log", O_WRONLY), number;
    sigemptyset(&next);
    sigaddset(&next, SIGWINCH);
    sigprocmask(SIG_BLOCK, &next, NULL);
    REQUIRE(write(log, "AB", 2) == 2, "the log cannot be written over");
    REQUIRE(!adjoins || (sigwait(&next, &number) == 0 && write(log, "CD", 2) == 2), "the log cannot be written on");
    REQUIRE(close(log) == 0, "the log cannot be closed");
}

static void take_log(void) {
    char line[5];
    await("take");
    int log = open("log", O_RDONLY), copy = creat("copy", 0644);
    REQUIRE(read(log, line, 5) == 5 && write(copy, line, 5) == 5, "the log cannot be copied");
    REQUIRE(!close(log) && !close(copy) && !unlink("log"), "the log cannot be deleted");
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "write|overwrite|rewrite|header|append|empty|replace|child|request|unlock|clone|protect|shared|adjoining|taken");
    if (!strcmp(argv[1], "taken")) {
        if (rank == 0) write_line(0, 1), close(creat("done", 0644));
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 1) take_log();
    } else if (!strcmp(argv[1], "shared") || !strcmp(argv[1], "adjoining")) {
        if (rank == 0) write_line(0, 0);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 1) write_over(!strcmp(argv[1], "adjoining"));
        MPI_Barrier(MPI_COMM_WORLD);
    } else if (!strcmp(argv[1], "clone")) {
        if (fork() == 0) clone_range();
    } else if (!strcmp(argv[1], "request")) {
        mkdir("queue", 0755);
        gate();
        REQUIRE(mkdir("queue/line", 0755) == 0, "the request cannot be made");
    } else if (!strcmp(argv[1], "unlock")) {
        int lock = open("lock", O_CREAT | O_RDWR, 0644);
        REQUIRE(flock(lock, LOCK_EX) == 0, "the file cannot be locked");
        gate();
        flock(lock, LOCK_UN);
    } else if (!strcmp(argv[1], "protect")) {
        int log = creat("log", 0640);
        gate();
        REQUIRE(fchmod(log, 0644) == 0 && fchmod(log, 0600) == 0, "the log cannot be protected");
    } else if (!strcmp(argv[1], "rewrite")) {
        int log = creat("log", 0644);
        REQUIRE(write(log, "line\n", 5) == 5 && close(log) == 0, "the log cannot be written");
        write_line(0, 1);
    } else if (!strcmp(argv[1], "header")) {
        int log = creat("log", 0644);
        gate();
        REQUIRE(write(log, "1\n", 2) == 2 && write(log, "line\n", 5) == 5, "the log cannot be written");
        REQUIRE(pwrite(log, "2", 1, 0) == 1 && close(log) == 0, "the log cannot be written over");
    } else if (!strcmp(argv[1], "empty")) {
        close(creat("log", 0644));
        gate();
        int log = open("log", O_WRONLY | O_TRUNC);
        REQUIRE(write(log, "line\n", 5) == 5 && close(log) == 0, "the log cannot be written");
    } else if (!strcmp(argv[1], "replace")) {
        write_line(0, 1);
        int next = creat("next", 0644);
        REQUIRE(write(next, "next\n", 5) == 5 && !close(next) && !rename("next", "log"), "the log cannot be replaced");
    } else if (strcmp(argv[1], "child")) {
        write_line(strcmp(argv[1], "append") ? 0 : O_APPEND, !strcmp(argv[1], "overwrite"));
    } else if (fork() == 0) {
        write_line(O_APPEND, 0);
        _exit(0);
    }
    wait(NULL);
    close(creat("done", 0644));
    await("stop");
    return MPI_Finalize();
}
