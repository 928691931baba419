/* Begins what its argument says, makes `ready`, and ends that once there is a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <arpa/inet.h>
#include <fcntl.h>
#include <glob.h>
#include <poll.h>
#include <pthread.h>
#include <sys/file.h>
#include <signal.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <sys/wait.h>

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

static volatile int has_looked;

static void *crowd(void *unused) {
    while (!has_looked) system("sleep 0.05");
    return NULL;
}

static volatile int was_told;

static void tell(int signal) {
    was_told = 1;
}

/* Says when it has been told. Once there is a file called `stop` it says the same anyway, so that any replay agrees. */
static void report_signal(void) {
    put("ready", "w", "");
    while (!was_told && access("stop", F_OK) != 0) usleep(2000);
    puts("told"), fflush(stdout);
    await("stop");
}

/* This is what Fortran's handler does, after it has printed a backtrace. */
static void raise_again(int number) {
    setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}), signal(number, SIG_DFL), raise(number);
}

static const struct sockaddr_un SERVER = {AF_UNIX, "server"};

static void *send_datagram(void *text) {
    int link = socket(AF_UNIX, SOCK_DGRAM, 0);
    REQUIRE(sendto(link, text, 1, 0, &SERVER, sizeof SERVER) == 1 && close(link) == 0, "a datagram cannot be sent");
    return NULL;
}

static int datagram_link(void) {
    int link = socket(AF_UNIX, SOCK_DGRAM, 0);
    REQUIRE(connect(link, &SERVER, sizeof SERVER) == 0, "there is no server");
    return link;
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
    } else if (is("log") || is("log-appended")) {
        FILE *log = fopen("log", is("log") ? "w+" : "a");
        REQUIRE(fputs("first\n", log) >= 0 && fflush(log) == 0, "the log cannot be begun");
        MPI_Barrier(MPI_COMM_WORLD);
        gate();
        REQUIRE(fputs("last\n", log) >= 0 && fflush(log) == 0, "the log cannot be written");
        rewind(log);
        for (int byte; is("log") && (byte = getc(log)) != EOF;) putchar(byte);
    } else if (!strncmp(what, "input", 5)) {
        /* Fortran opens an input for writing too. */
        char line[5] = "";
        int file = open("input", O_RDWR);
        REQUIRE(read(file, line, 4) == 4, "the input cannot be read");
        if (is("input-watched") && rank == 1) mmap(NULL, 8, PROT_READ, MAP_SHARED, file, 0), close(file);
        MPI_Barrier(MPI_COMM_WORLD);
        gate();
        if (is("input-watched") && rank == 0) write(file, line, 4);
        if (is("input-cut")) ftruncate(file, 0);
        if (is("input-mapped")) mmap(NULL, 8, PROT_WRITE, MAP_SHARED, file, 0);
        if (is("input-lent")) dup2(file, 9), system("echo longer than before >&9");
        if (!is("input") && !is("input-written")) return MPI_Finalize();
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
    } else if (is("crowded")) {
        pthread_t thread;
        pthread_create(&thread, NULL, crowd, NULL);
        for (int look = 0; look < 100; look++) usleep(2000), access("nothing", F_OK);
        has_looked = 1;
        pthread_join(thread, NULL);
    } else if (is("busy")) {
        pthread_t thread;
        gate();
        MPI_Finalize();
        pthread_create(&thread, NULL, run_commands, NULL);
        await("busy");
        usleep(100000);
        return 0;
    } else if (is("signals-parent")) {
        gate();
        kill(getppid(), SIGUSR1);
    } else if (is("watched-by-rank")) {
        int script = getppid();
        MPI_Bcast(&script, 1, MPI_INT, 0, MPI_COMM_WORLD);
        if (rank == 0) gate();
        MPI_Finalize();
        if (rank == 0) return 0;
        for (int is_there = 1; is_there; usleep(2000)) {
            is_there = kill(script, 0) == 0;
            if (is_there) put("asked", "w", "");
        }
        puts(access("part", F_OK) ? "missing" : "found");
        put("asked", "w", "");
        return 1;
    } else if (is("watched") || !strncmp(what, "watched-unseen", 14)) {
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
        long number = real_cycles() % 1000000007;
        pid_t child;
        sprintf(text, "true %ld", number);
        put("draft", "w", "");
        if (is("random-name")) rename("draft", text);
        if (is("random-link")) symlink(text, "link");
        if (is("random-length")) ftruncate(open("draft", O_WRONLY), number);
        if (is("random-popen")) pclose(popen(text, "r"));
        if (is("random-spawn")) posix_spawnp(&child, "true", NULL, NULL, words, environ), wait(NULL);
        if (is("random-fork") && fork() == 0) _exit(execlp("touch", "touch", text + 5, NULL));
        if (is("random-vfork") && vfork() == 0) _exit(execlp("touch", "touch", text + 5, NULL));
        char *copy = strdup(text + 5), own[64];
        if (is("random-fork-from-the-heap") && fork() == 0) _exit(execlp("touch", "touch", copy, NULL));
        if (is("random-child") && fork() == 0) _exit(execlp("touch", "touch", strcpy(own, copy), NULL));
        if (is("random-child-that-redirects") && fork() == 0) {
            if (chdir(".") || dup2(open("log", O_CREAT | O_WRONLY | O_APPEND, 0644), 1) < 0) _exit(1);
            _exit(execlp("touch", "touch", strcpy(own, copy), NULL));
        }
        if (is("random-child-that-looks") && fork() == 0) _exit(access("draft", F_OK) || execlp("touch", "touch", strcpy(own, copy), NULL));
        wait(NULL);
        gate();
        if (!strncmp(what, "random-child", 12)) puts(access(text + 5, F_OK) ? "missing" : "there");
    } else if (is("steady-children")) {
        /* Each makes a command with something that is its own, or changes a file before it. The last never runs one. */
        for (int which = 0; which < 8; which++) {
            char own[64];
            if (fork() != 0) {
                wait(NULL);
                continue;
            }
            long number = which == 1 ? getpid() : which == 2 ? (long)real_cycles() : which == 3 ? time(NULL) : which;
            if (which == 4) put("log", "a", "child\n");
            if (which == 5) execlp("no such program", "first", NULL);
            if (which == 6) close(open("log", O_CREAT | O_WRONLY, 0644)), mkdir("made", 0755), rename("log", "made/log");
            for (volatile long turn = 0; which == 7 && turn < 1000000000; turn++) {}
            sprintf(own, "echo %ld >>log", number);
            _exit(which == 7 || execlp("sh", "sh", "-c", own, NULL));
        }
        gate();
    } else if (is("thwarted-children")) {
        /* Each puts into its command what a call has returned. */
        for (int which = 0; which < 4; which++) {
            char own[64];
            if (fork() != 0) {
                wait(NULL);
                continue;
            }
            for (int fd = 3; which == 2 && fd < 1024; fd++) close(fd);
            int number = which == 0 ? chdir("missing") : which == 3 ? setsid() : open(which == 1 ? "missing/log" : "log", O_CREAT | O_WRONLY, 0644);
            sprintf(own, "%d", number);
            _exit(execlp("true", "true", own, NULL));
        }
        gate();
    } else if (is("group-of-a-child")) {
        gate();
        for (int which = 0; which < 2; which++) {
            siginfo_t info;
            pid_t child = fork();
            if (child == 0) _exit(0);
            REQUIRE(getpgid(child) == getpgrp() && getsid(child) == getsid(0), "its child is in another group");
            REQUIRE(which ? !waitid(P_PGID, getpgrp(), &info, WEXITED) : waitpid(-getpgrp(), NULL, 0) == child, "its group has no child");
        }
    } else if (is("census")) {
        /* The rank and a child look at every process. Its script does so afterwards. */
        if (rank == 0) gate();
        MPI_Barrier(MPI_COMM_WORLD);
        glob_t found;
        REQUIRE(!glob("/proc/[0-9]*/stat", 0, NULL, &found), "there is no process");
        system("cat /proc/[0-9]*/stat >/dev/null 2>&1");
        MPI_Finalize();
        if (rank == 0) await("counted");
        return 0;
    } else if (is("frozen")) {
        put("log", "a", "last\n");
        gate();
    } else if (is("datagram")) {
        struct iovec pieces[] = {{"c", 1}, {"d", 1}, {"e", 1}};
        struct mmsghdr two[] = {{{.msg_iov = pieces + 1, .msg_iovlen = 1}}, {{.msg_iov = pieces + 2, .msg_iovlen = 1}}};
        await("go");
        send_datagram("a");
        int link = datagram_link();
        REQUIRE(write(link, "b", 1) == 1 && writev(link, pieces, 1) == 1, "a datagram cannot be written");
        REQUIRE(sendmmsg(link, two, 2, 0) == 2 && two[1].msg_len == 1, "two datagrams cannot be sent");
        gate();
        REQUIRE(send(link, "f", 1, 0) == 1, "the socket is no longer of use");
    } else if (is("datagram-asks")) {
        await("go");
        int link = datagram_link();
        char answer;
        send(link, "a", 1, 0);
        put("ready", "w", "");
        if (poll(&(struct pollfd){link, POLLIN}, 1, -1) == 1) recv(link, &answer, 1, 0);
    } else if (is("datagram-thread")) {
        pthread_t thread;
        await("go");
        pthread_create(&thread, NULL, send_datagram, "a"), pthread_join(thread, NULL);
        gate();
        pthread_create(&thread, NULL, send_datagram, "b"), pthread_join(thread, NULL);
    } else if (is("datagram-threads")) {
        pthread_t threads[2];
        await("go");
        for (int i = 0; i < 2; i++) pthread_create(&threads[i], NULL, send_datagram, "a");
        for (int i = 0; i < 2; i++) pthread_join(threads[i], NULL);
        gate();
    } else if (is("datagram-from-any-port")) {
        struct sockaddr_in own = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}}, discard = {AF_INET, htons(9), own.sin_addr};
        int link = socket(AF_INET, SOCK_DGRAM, 0);
        REQUIRE(!bind(link, &own, sizeof own) && sendto(link, "a", 1, 0, &discard, sizeof discard) == 1, "it cannot send");
        close(link);
        gate();
    } else if (is("handlers")) {
        /* The stack has room for the kernel's frame and a little more, and nothing is mapped below it. */
        size_t room = sysconf(_SC_MINSIGSTKSZ) + 2048, guard = 1 << 20;
        char *stack = mmap(NULL, guard + room, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
        mprotect(stack, guard, PROT_NONE), sigaltstack(&(stack_t){stack + guard, 0, room}, NULL);
        sigaction(SIGVTALRM, &(struct sigaction){.sa_handler = tell, .sa_flags = SA_ONSTACK}, NULL);
        for (int *number = (int[]){SIGHUP, SIGINT, SIGTSTP, SIGCONT, SIGWINCH, 0}; *number; number++) signal(*number, tell);
        report_signal();
    } else if (is("hangup")) {
        signal(SIGHUP, tell), signal(SIGXCPU, tell);
        report_signal();
    } else if (is("sigwait")) {
        sigset_t set;
        int taken;
        sigfillset(&set), sigprocmask(SIG_BLOCK, &set, NULL);
        put("ready", "w", "");
        REQUIRE(sigwait(&(sigset_t){{1 << (SIGUSR1 - 1)}}, &taken) == 0 && taken == SIGUSR1, "it took another signal");
        puts("told"), fflush(stdout);
        await("stop");
    } else if (is("own-signals")) {
        struct sigaction action = {.sa_handler = tell, .sa_flags = SA_RESETHAND};
        sigaction(SIGHUP, &action, NULL), signal(SIGPIPE, tell), signal(SIGCHLD, tell), signal(SIGQUIT, raise_again);
        int ends[2];
        kill(getpid(), SIGHUP), sigaction(SIGHUP, NULL, &action), system("true");
        pipe(ends), close(ends[0]), write(ends[1], "x", 1), close(ends[1]);
        gate();
        printf("%d %d\n", was_told, action.sa_flags & SA_SIGINFO);
    } else if (is("counter-after-a-command") && rank == 1) {
        MPI_Barrier(MPI_COMM_WORLD), system("env -u LD_PRELOAD /bin/true"), MPI_Barrier(MPI_COMM_WORLD);
    } else if (!strncmp(what, "counter", 7)) {
        char text[16] = "";
        REQUIRE(flock(open("lock", O_CREAT | O_RDWR, 0644), LOCK_EX) == 0, "the file cannot be locked");
        if (is("counter-read-beside-data")) put("lock", "a", "data");
        if (is("counter-read-beside-hdf5")) put("lock", "a", "\x89HDF\r\n");
        put("count", "a", is("counter-twice") ? "r" : "");
        REQUIRE(read(open("count", O_RDONLY), text, 8) >= 0, "the count cannot be read");
        if (is("counter-after-a-command")) MPI_Barrier(MPI_COMM_WORLD), MPI_Barrier(MPI_COMM_WORLD), put("other", "w", "data");
        gate();
        if (is("counter-before-a-command")) system("env -u LD_PRELOAD /bin/true");
        /* A file's time is coarse. */
        if (is("counter-by-a-command")) system("env -u LD_PRELOAD /bin/sh -c 'sleep 0.05; echo c >count'");
        if (!strncmp(what, "counter-read", 12)) printf("%zd\n", read(open("count", O_RDONLY), text, 8));
        else put(is("counter-renamed") ? "draft" : "count", is("counter-in-place") ? "r+" : "w", strcat(text, "r"));
        if (is("counter-renamed")) rename("draft", "count");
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
    } else if (is("store-on-the-heap")) {
        volatile int *place = calloc(1, 4);
        if (vfork() == 0) *place = 1, dup2(1, 2), _exit(execlp("true", "true", NULL));
        wait(NULL);
        gate();
        printf("%d\n", *place);
    } else if (is("system-file")) {
        await("go");
        fclose(fopen("/usr/local/share/table", "r"));
        gate();
    } else {
        gate();
    }
    MPI_Finalize();
}
