/* Begins what its argument says, makes `ready`, and ends that once there is a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>
#include <pthread.h>
#include <sys/file.h>
#include <signal.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <x86intrin.h>

static const char *what;

static int is(const char *name) { return !strcmp(what, name); }

static void await(const char *name) {
    while (access(name, F_OK) != 0) usleep(2000);
}

static void put(const char *name, const char *how, const char *text) {
    FILE *file = fopen(name, how);
    REQUIRE(file && fputs(text, file) >= 0 && fclose(file) == 0, "%s cannot be written", name);
}

static void gate(void) {
    put("ready", "w", "");
    await("stop");
}

/* It is in a command for all but a moment. */
static void *run_commands(void *unused) {
    for (;;) system("touch busy; sleep 0.5");
}

static volatile int was_told;

static void tell(int signal) {
    was_told = 1;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "WHAT");
    what = argv[1];
    if (is("steps")) {
        puts("step 1");
        fflush(stdout);
        gate();
        put("result", "w", "state\n");
        puts("step 2");
    } else if (is("pipe")) {
        int number = 0;
        put("old", "w", "state\n");
        await("go");
        FILE *child = popen("echo 42", "r");
        put("new", "w", "state\n");
        REQUIRE(rename("new", "old") == 0 && fscanf(child, "%d", &number) == 1, "the child has said nothing");
        pclose(child);
        gate();
        printf("%d\n", number);
    } else if (is("command")) {
        REQUIRE(system("sh command") == 0, "the command has failed");
        gate();
    } else if (is("log")) {
        FILE *log = fopen("log", "w+");
        gate();
        REQUIRE(fputs("last\n", log) >= 0 && fclose(log) == 0, "the log cannot be written");
    } else if (is("input") || is("input-written")) {
        /* Fortran opens an input for writing too. */
        char line[5] = "";
        int file = open("input", O_RDWR);
        REQUIRE(read(file, line, 4) == 4, "the input cannot be read");
        MPI_Barrier(MPI_COMM_WORLD);
        gate();
        REQUIRE((is("input") ? read(file, line, 4) : write(file, line, 4)) == 4, "the input is lost");
        fputs(line, stdout);
    } else if (is("linked")) {
        int file = open("draft", O_CREAT | O_WRONLY, 0644);
        REQUIRE(link("draft", "final") == 0 && unlink("draft") == 0, "the file cannot be linked");
        put("linked", "w", "");
        await("go");
        REQUIRE(write(file, "state\n", 6) == 6 && close(file) == 0 && unlink("final") == 0, "the file is lost");
        gate();
    } else if (is("range")) {
        struct flock own = {.l_type = F_WRLCK, .l_len = 8};
        int file = open("records", O_CREAT | O_RDWR, 0644);
        REQUIRE(fcntl(file, F_SETLKW, &own) == 0, "the range cannot be locked");
        gate();
    } else if (is("quick")) {
        MPI_Finalize();
        _exit(0);
    } else if (is("busy")) {
        pthread_t thread;
        gate();
        MPI_Finalize();
        pthread_create(&thread, NULL, run_commands, NULL);
        await("busy");
        usleep(100000);
        return 0;
    } else if (is("watched")) {
        char pid[16];
        sprintf(pid, "%d\n", getppid());
        if (rank == 0) put("pid", "w", pid), gate();
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_Finalize();
        return rank;
    } else if (is("guard") && rank == 0) {
        REQUIRE(flock(open("lock", O_CREAT | O_RDWR, 0644), LOCK_EX) == 0, "the file cannot be locked");
        gate();
    } else if (is("guard")) {
        /* Without Regrow's library the command cannot be watched. */
        await("ready");
        system("env -u LD_PRELOAD sh -c 'touch waiting; flock lock touch taken'");
    } else if (!strncmp(what, "random-", 7)) {
        /* Nothing records this number. */
        char text[64], *words[] = {"true", text + 5, NULL};
        long number = __rdtsc() % 1000000007;
        pid_t child;
        sprintf(text, "true %ld", number);
        put("draft", "w", "");
        if (is("random-name")) rename("draft", text);
        if (is("random-link")) symlink(text, "link");
        if (is("random-length")) ftruncate(open("draft", O_WRONLY), number);
        if (is("random-popen")) pclose(popen(text, "r"));
        if (is("random-spawn")) posix_spawnp(&child, "true", NULL, NULL, words, environ), wait(NULL);
        if (is("random-fork") && fork() == 0) _exit(execlp("touch", "touch", text + 5, NULL));
        if (is("random-fork")) wait(NULL);
        gate();
        if (is("random-fork")) puts(access(text + 5, F_OK) ? "missing" : "there");
    } else if (is("frozen")) {
        put("log", "a", "last\n");
        gate();
    } else if (is("datagram")) {
        struct sockaddr_un server = {AF_UNIX, "server"};
        int link = socket(AF_UNIX, SOCK_DGRAM, 0);
        await("go");
        sendto(link, "x", 1, 0, (struct sockaddr *)&server, sizeof server);
        close(link);
        gate();
    } else if (is("hangup")) {
        signal(SIGHUP, tell);
        gate();
        printf("%d\n", was_told);
    } else if (is("counter")) {
        char text[16] = "";
        REQUIRE(flock(open("lock", O_CREAT | O_RDWR, 0644), LOCK_EX) == 0, "the file cannot be locked");
        put("count", "a", "");
        REQUIRE(read(open("count", O_RDONLY), text, 8) >= 0, "the count cannot be read");
        gate();
        put("count", "w", strcat(text, "r"));
    } else if (is("client")) {
        struct sockaddr_un server = {AF_UNIX, "server"};
        int link = socket(AF_UNIX, SOCK_STREAM, 0);
        await("go");
        printf("%d\n", connect(link, (struct sockaddr *)&server, sizeof server));
        close(link);
        gate();
    } else if (is("signal")) {
        signal(SIGUSR1, tell);
        REQUIRE(signal(SIGUSR1, tell) == tell, "the handler is another");
        gate();
        printf("%d\n", was_told);
    } else if (is("vfork")) {
        if (vfork() == 0) was_told = 1, _exit(0);
        wait(NULL);
        gate();
        printf("%d\n", was_told);
    } else if (is("launch")) {
        /* This is what Python's `subprocess` does when it is given a directory that is not there. */
        int status;
        if (vfork() == 0) _exit(chdir("missing") ? 255 : execlp("true", "true", NULL));
        wait(&status);
        gate();
        printf("%d\n", WEXITSTATUS(status));
    } else if (is("launch-and-store")) {
        if (vfork() == 0) was_told = chdir("missing") != 0, _exit(1);
        wait(NULL);
        gate();
        printf("%d\n", was_told);
    } else if (is("system-file")) {
        await("go");
        fclose(fopen("/usr/local/share/table", "r"));
        gate();
    } else {
        gate();
    }
    MPI_Finalize();
}
