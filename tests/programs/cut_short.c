/* Rank 1 reads a byte of `input`, runs the script `command` with that file as descriptor 7, and prints how that ended.
 * It may be told to use `fork`, `popen` or `posix_spawn`, and then to send the child's id to rank 0.
 * Rank 0 may be told to read `out` early, or to wait
 * for a file called `meddle` and then append to `out`, run `meddling`, ask for a lock on `command`, or open `out` and read it after the command. */
#include "testing.h"
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <spawn.h>
#include <stddef.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>

extern char **environ;

static void await(const char *name) {
    while (access(name, F_OK) != 0) usleep(2000);
}

/* The first incarnation never returns from `tee`, by which Regrow looks into a pipe once a command has ended. */
static void stick_in_tee(void) {
    struct sock_filter rules[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_tee, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, real_pid() == getpid() ? SECCOMP_RET_USER_NOTIF : SECCOMP_RET_ALLOW),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof rules / sizeof *rules, rules};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    REQUIRE(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter) >= 0, "there is no filter");
}

static void log_times(void) {
    struct timespec date, since_boot;
    clock_gettime(CLOCK_REALTIME, &date), clock_gettime(CLOCK_MONOTONIC, &since_boot);
    dprintf(open("times", O_WRONLY | O_CREAT | O_APPEND, 0644), "%ld %ld %.9f\n", date.tv_nsec, since_boot.tv_nsec, MPI_Wtime());
}

static int run(const char *how) {
    int child, status;
    char line[64];
    if (!strncmp(how, "spawn", 5)) {
        posix_spawn_file_actions_t actions;
        posix_spawn_file_actions_init(&actions);
        if (!strcmp(how, "spawn-opening")) posix_spawn_file_actions_addopen(&actions, 9, "meddled", O_CREAT | O_WRONLY, 0644);
        char **environment = strcmp(how, "spawn-bare") ? environ : (char *[]){"REGROW_RANK=1", NULL};
        REQUIRE(!posix_spawnp(&child, "sh", &actions, NULL, (char *[]){"sh", "command", NULL}, environment), "it has not started");
        if (!strcmp(how, "spawn-told")) MPI_Send(&child, 1, MPI_INT, 0, 0, MPI_COMM_WORLD);
        REQUIRE(waitpid(child, &status, 0) == child, "it is another child");
        return status;
    }
    if (!strncmp(how, "fork", 4)) {
        if (!(child = fork())) {
            if (!strcmp(how, "fork-timed")) log_times();
            execlp("sh", "sh", "command", NULL), _exit(127);
        }
        REQUIRE(waitpid(child, &status, 0) == child, "it is another child");
        return status;
    }
    if (!strcmp(how, "stuck")) stick_in_tee();
    if (strcmp(how, "popen")) return system("sh command");
    FILE *output = popen("sh command", "r");
    while (fgets(line, sizeof line, output)) fputs(line, stdout), fflush(stdout);
    return pclose(output);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "COMMAND");
    int opened = -1;
    if (rank == 1) {
        char byte, rest[16] = "";
        int ends[2];
        REQUIRE(dup2(open("input", O_RDONLY), 7) == 7 && read(7, &byte, 1) == 1, "the input cannot be read");
        REQUIRE(pipe(ends) == 0 && dup2(ends[0], 8) == 8 && write(ends[1], "a\nb\n", 4) == 4, "there is no pipe");
        int status = run(argv[1]);
        REQUIRE(read(8, rest, sizeof rest - 1) > 0, "the pipe is empty");
        printf("%d %ld %s", status, (long)lseek(7, 0, SEEK_CUR), rest);
    } else if (!strcmp(argv[1], "spawn-told")) {
        MPI_Recv(&(int){0}, 1, MPI_INT, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
        fclose(fopen("meddled", "w"));
    } else if (!strcmp(argv[1], "lock")) {
        await("meddle");
        REQUIRE(flock(open("command", O_RDONLY), LOCK_EX | LOCK_NB) < 0, "the command has no lock");
        fclose(fopen("meddled", "w"));
    } else if (!strcmp(argv[1], "early")) {
        await("out");
        REQUIRE(system("until grep -q first out; do sleep 0.05; done; touch meddled") == 0, "it cannot be read");
    } else if (!strcmp(argv[1], "append") || !strcmp(argv[1], "run") || !strcmp(argv[1], "open")) {
        await("meddle");
        if (!strcmp(argv[1], "append")) REQUIRE(write(open("out", O_WRONLY | O_APPEND), "x", 1) == 1, "it has failed");
        else if (!strcmp(argv[1], "open")) opened = open("out", O_RDONLY);
        else system("sh meddling");
        fclose(fopen("meddled", "w"));
    }
    MPI_Barrier(MPI_COMM_WORLD);
    if (opened >= 0) printf("rank 0 has read %zd bytes\n", read(opened, (char[64]){0}, 64));
    await("stop");
    MPI_Finalize();
}
