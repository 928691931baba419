/* Rank 0 prints a digest of its stdin, which it reads as the argument says: half at once, and the rest after `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/ioctl.h>

static const char *how;
static uint64_t digest;

static void *read_half(void *unused) {
    static char piece[7000];
    int fd = !strcmp(how, "link") ? open("link", O_RDONLY) : 0;
    if (!strcmp(how, "command")) {
        REQUIRE(!system("dd bs=1000 count=150 iflag=fullblock status=none | cksum"), "no command");
        return unused;
    }
    for (long left = 150000, len; left > 0; left -= len) {
        while ((len = read(fd, piece, left < sizeof piece ? left : sizeof piece)) < 0 && errno == EAGAIN)
            poll(&(struct pollfd){fd, POLLIN}, 1, -1);
        REQUIRE(len > 0, "stdin has ended early");
        for (long at = 0; at < len; at++) digest = mix(digest, piece[at]);
    }
    return unused;
}

static void take_half(void) {
    pthread_t thread;
    if (rank == 0 && !strcmp(how, "thread")) pthread_create(&thread, NULL, read_half, NULL), pthread_join(thread, NULL);
    else if (rank == 0) read_half(NULL);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "plain|link|command|thread|nonblocking|counting");
    how = argv[1];
    if (rank == 0 && !strcmp(how, "link")) REQUIRE(symlink("/dev/stdin", "link") == 0, "no link");
    if (!strcmp(how, "nonblocking")) fcntl(0, F_SETFL, O_NONBLOCK);
    take_half();
    if (rank == 0) puts("under way"), fflush(stdout);
    while (!is_told("stop")) usleep(2000);
    if (!strcmp(how, "counting")) {
        int left;
        poll(&(struct pollfd){0, POLLIN}, 1, -1), ioctl(0, FIONREAD, &left), printf("%d left\n", left);
        return MPI_Finalize();
    }
    take_half();
    if (rank == 0) printf("%lx %d\n", digest, !!(fcntl(0, F_GETFL) & O_NONBLOCK));
    if (!strcmp(how, "nonblocking")) fcntl(0, F_SETFL, 0);
    return MPI_Finalize();
}
