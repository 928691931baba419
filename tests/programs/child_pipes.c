/* Rank 1 learns something from a child in the way that is named. Once there is a file called `stop` it checks what it
 * learnt and what is left in its descriptors, and starts another child. */
#define _GNU_SOURCE
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <spawn.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/select.h>
#include <sys/wait.h>

extern char **environ;
static const char *way;
static int ends[2], left = -1, is_right;
static char text[2][64];

static int is(const char *name) { return !strcmp(way, name); }

static int ready(int *fds, int epoll) {
    if (is("select")) {
        fd_set set;
        FD_ZERO(&set);
        for (int i = 0; i < 2; i++)
            if (fds[i] >= 0) FD_SET(fds[i], &set);
        select(FD_SETSIZE, &set, NULL, NULL, NULL);
        return !(fds[0] >= 0 && FD_ISSET(fds[0], &set));
    }
    if (is("poll")) {
        struct pollfd polled[] = {{fds[0], POLLIN, 0}, {fds[1], POLLIN, 0}};
        poll(polled, 2, -1);
        return !polled[0].revents;
    }
    struct epoll_event event;
    REQUIRE(epoll_wait(epoll, &event, 1, -1) == 1, "epoll_wait failed");
    return event.data.u32;
}

/* The child writes to its stdout only once its stderr has been read. */
static void read_two_streams(void) {
    int out[2], err[2], epoll = epoll_create1(0);
    REQUIRE(!pipe(out) && !pipe(err), "no pipes");
    if (!fork()) {
        int unread = write(err[1], "warning", 7);
        while (unread) ioctl(err[1], FIONREAD, &unread);
        _exit(write(out[1], "42", 2) != 2);
    }
    close(out[1]), close(err[1]);
    int fds[] = {out[0], err[0]};
    for (int i = 0; i < 2; i++) epoll_ctl(epoll, EPOLL_CTL_ADD, fds[i], &(struct epoll_event){EPOLLIN, {.u32 = i}});
    while (fds[0] >= 0 || fds[1] >= 0) {
        int i = ready(fds, epoll);
        if (read(fds[i], text[i] + strlen(text[i]), 32) > 0) continue;
        epoll_ctl(epoll, EPOLL_CTL_DEL, fds[i], NULL), close(fds[i]), fds[i] = -1;
    }
    close(epoll), wait(NULL);
    is_right = !strcmp(text[0], "42") && !strcmp(text[1], "warning");
}

static void *read_a_byte(void *unused) {
    is_right = read(ends[0], text[0], 1) == 1;
    return unused;
}

/* Each way leaves "rest" in the pipe. */
static void read_a_part(void) {
    REQUIRE(!pipe(ends), "no pipe");
    left = ends[0];
    if (is("drained")) {
        REQUIRE(write(ends[1], "-rest", 5) == 5, "the pipe is full");
        close(ends[1]);
        sprintf(text[0], "head -c 1 <&%d >/dev/null", dup2(left, 9));
        is_right = system(text[0]) == 0;
        return;
    }
    if (!fork()) _exit(write(ends[1], "-rest", 5) != 5);
    close(ends[1]);
    int count = 0, other[2];
    pthread_t thread;
    if (is("counted")) {
        while (count != 5) ioctl(left, FIONREAD, &count);
    }
    if (is("spliced")) is_right = !pipe(other) && splice(left, NULL, other[1], NULL, 1, 0) == 1;
    else if (is("thread")) pthread_create(&thread, NULL, read_a_byte, NULL), pthread_join(thread, NULL);
    else read_a_byte(NULL);
    wait(NULL);
}

static void fail_to_start(void) {
    char *arguments[] = {"no-such-program", NULL};
    volatile int error = 0;
    pid_t child;
    if (is("spawn")) {
        error = posix_spawnp(&child, arguments[0], NULL, NULL, arguments, environ);
    } else if (!vfork()) {
        execv(arguments[0], arguments);
        error = errno;
        _exit(127);
    }
    wait(NULL);
    is_right = error == ENOENT;
}

static void share_a_file_of_the_system(void) {
    int file = dup2(open("/bin/sh", O_RDONLY), 9);
    is_right = system("head -c 100 <&9 >/dev/null") == 0 && lseek(file, 0, SEEK_CUR) == 100;
}

/* The child takes the first byte, the rank the next three, and the child goes back to the start. */
static void take_turns_at_a_file_of_the_system(void) {
    int file = open("/bin/sh", O_RDONLY), back[2];
    REQUIRE(!pipe(ends) && !pipe(back), "no pipes");
    if (!fork()) _exit(read(file, text, 1) + write(ends[1], text, 1) + read(back[0], text, 1) + lseek(file, 0, SEEK_SET));
    is_right = read(ends[0], text[1], 1) == 1 && read(file, text[0], 3) == 3 && !strcmp(text[0], "ELF");
    is_right &= lseek(file, 0, SEEK_CUR) == 4 && write(back[1], "", 1) == 1;
    wait(NULL);
    is_right &= lseek(file, 0, SEEK_CUR) == 0;
}

/* The child changes a pipe, and then says so through it. */
static void ask_about_a_pipe(void) {
    REQUIRE(!pipe(ends), "no pipe");
    if (!fork()) _exit(fcntl(ends[0], F_SETFL, O_NONBLOCK) + fcntl(ends[0], F_SETPIPE_SZ, 8192) + write(ends[1], "", 1));
    poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, -1);
    is_right = fcntl(ends[0], F_GETFL) & O_NONBLOCK && fcntl(ends[0], F_GETPIPE_SZ) == 8192;
    wait(NULL);
}

/* Asks about a pipe, and about a descriptor that no `fd_set` has room for, which is never ready. */
static void select_a_high_descriptor(void) {
    struct rlimit limit;
    getrlimit(RLIMIT_NOFILE, &limit), limit.rlim_cur = limit.rlim_max, setrlimit(RLIMIT_NOFILE, &limit);
    REQUIRE(!pipe(ends) && dup2(epoll_create1(0), 1100) == 1100, "no descriptors");
    if (!fork()) _exit(write(ends[1], "", 1));
    uint64_t set[18] = {[0] = 1UL << ends[0], [1100 / 64] = 1UL << 1100 % 64};
    is_right = select(1101, (fd_set *)set, NULL, NULL, NULL) == 1 && !set[1100 / 64];
    wait(NULL);
}

static void read_by_another_name(void) {
    FILE *child = popen("echo 42", "r");
    sprintf(text[0], is("slashes") ? "//dev/fd/%d" : is("relative") ? "%d" : "/dev/fd/%d", fileno(child));
    int directory = is("relative") ? open("/dev/fd", O_RDONLY) : AT_FDCWD;
    if (is("stdin")) dup2(fileno(child), 0);
    int again = openat(directory, is("stdin") ? "/dev/stdin" : text[0], O_RDONLY);
    is_right = read(again, text[1], 64) == 3 && !strcmp(text[1], "42\n");
    close(again), pclose(child);
}

static void read_a_terminal(void) {
    int master = posix_openpt(O_RDWR | O_NOCTTY | O_CLOEXEC | O_NONBLOCK);
    REQUIRE(master >= 0 && !unlockpt(master), "no terminal");
    sprintf(text[0], "printf 42 >%s", ptsname(master));
    is_right = system(text[0]) == 0 && read(master, text[1], 64) == 2;
    close(master);
}

/* The child prints to a duplicate of stdout, which itself may lead elsewhere by then. */
static void print_to_a_duplicate(void) {
    int saved = dup2(1, 9);
    if (is("saved")) dup2(open("/dev/null", O_WRONLY), 1);
    is_right = system("echo from the child >&9") == 0 && dprintf(saved, "from the rank\n") > 0;
    dup2(saved, 1);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "WAY");
    way = argv[1];
    if (rank != 1) is_right = 1;
    else if (is("select") || is("poll") || is("epoll")) read_two_streams();
    else if (is("spawn") || is("vfork")) fail_to_start();
    else if (is("offset")) share_a_file_of_the_system();
    else if (is("turns")) take_turns_at_a_file_of_the_system();
    else if (is("fcntl")) ask_about_a_pipe();
    else if (is("high")) select_a_high_descriptor();
    else if (is("reopened") || is("stdin") || is("slashes") || is("relative")) read_by_another_name();
    else if (is("terminal")) read_a_terminal();
    else if (is("duplicate") || is("saved")) print_to_a_duplicate();
    else read_a_part();
    Length length = length_of("20+", 1);
    for (long round = 0; has_more(&length, round); round++) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) puts("round done"), fflush(stdout);
        usleep(2000);
    }
    REQUIRE(is_right, "what the child said has changed");
    REQUIRE(pclose(popen("true", "r")) == 0, "another child cannot be started");
    if (left >= 0) REQUIRE(read(left, text[1], 64) == 4 && !strcmp(text[1], "rest"), "the pipe held `%s`", text[1]);
    return pass(way);
}
