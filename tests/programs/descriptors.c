/* Uses descriptors in unusual ways, and checks each. Rank 0 then waits to be killed, so that all of it is replayed. */
#define _GNU_SOURCE
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#define CHECK(condition) REQUIRE(condition, "line %d: %s", __LINE__, #condition)

static char big[17 << 20] __attribute__((aligned(4096)));

static int holds(const char *name, const char *expected) {
    char text[64] = {0};
    int fd = open(name, O_RDONLY);
    return read(fd, text, sizeof text - 1) >= 0 && close(fd) == 0 && strcmp(text, expected) == 0;
}

/* Stands for a signal handler or a child, whose writes Regrow does not see either. */
static void write_unseen(int fd, const char *text) {
    long result = SYS_write;
    __asm__ volatile(UNSEEN : "+a"(result) : "D"((long)fd), "S"(text), "d"(strlen(text)) : "rcx", "r11", "memory");
}

static void places(void) {
    char home[4096], here[4096];
    struct stat status;
    CHECK(getcwd(home, sizeof home));
    for (const char **place = (const char *[]){"/dev/shm", "/usr/lib", NULL}; *place; place++)
        CHECK(chdir(*place) == 0 && getcwd(here, sizeof here) && stat(".", &status) == 0);
    CHECK(chdir(home) == 0);
    int directory = open("/dev/shm", O_DIRECTORY);
    sprintf(here, "regrow-test-%d", getpid());
    int fd = openat(directory, here, O_WRONLY | O_CREAT, 0600);
    CHECK(fd >= 0 && close(fd) == 0 && faccessat(directory, here, F_OK, 0) == 0);
    CHECK(unlinkat(directory, here, 0) == 0 && close(directory) == 0);
}

static void inherited(void) {
    char text[4];
    CHECK(write(200, "once", 4) == 4);
    CHECK(read(3, text, 4) == 4 && lseek(4, 0, SEEK_CUR) == 0 && lseek(5, 0, SEEK_CUR) == 4);
    CHECK(dup2(200, 1004) == -1 && errno == EBADF);
}

static void offsets(void) {
    int fd = open("offsets", O_WRONLY | O_CREAT, 0644);
    CHECK(write(fd, "a", 1) == 1);
    write_unseen(fd, "bb");
    CHECK(lseek(fd, 0, SEEK_CUR) == 3 && write(fd, "c", 1) == 1);
    write_unseen(fd, "dd");
    CHECK(write(fd, "e", 1) == 1 && lseek(fd, 0, SEEK_CUR) == 7 && close(fd) == 0);
}

/* Moves one offset unseen and has a child set another file's flag. Both are next used when the rank has been killed. */
static void left_behind(void) {
    int moved = rank ? -1 : open("moved", O_WRONLY | O_CREAT, 0644);
    int flagged = rank ? -1 : open("flagged", O_WRONLY | O_CREAT, 0644);
    if (rank == 0) {
        CHECK(pwrite(flagged, "ab", 2, 0) == 2);
        if (!fork()) _exit(fcntl(flagged, F_SETFL, O_APPEND));
        CHECK(wait(NULL) > 0);
        write_unseen(moved, "ab");
        puts("moved"), fflush(stdout);
    }
    while (!is_told("stop")) usleep(10000);
    if (rank) return;
    CHECK(fcntl(flagged, F_GETFL) & O_APPEND && write(flagged, "c", 1) == 1 && holds("flagged", "abc"));
    CHECK(write(moved, "c", 1) == 1 && holds("moved", "abc"));
}

static void transfers(void) {
    int fd = open("data", O_RDWR | O_CREAT, 0644), ends[2];
    CHECK(write(fd, big, 1 << 18) == 1 << 18 && pipe(ends) == 0 && write(ends[1], "x", 1) == 1);
    for (off_t at = 0; at < 1 << 18;)
        CHECK(sendfile(ends[1], fd, &at, 1 << 18) > 0 && read(ends[0], big, sizeof big) > 0);
    /* Not every file system allows it. */
    int direct = open("data", O_RDWR | O_DIRECT);
    struct iovec parts[] = {{big, 4096}, {big + 4096, 4096}};
    if (direct >= 0)
        CHECK(writev(direct, parts, 2) == 8192 && preadv(direct, parts, 2, 0) == 8192 && fcntl(direct, F_GETFL) & O_DIRECT);
}

static void appends(void) {
    int fd = open("records", O_RDWR | O_CREAT | O_APPEND, 0644);
    memset(big, 'a' + rank, sizeof big);
    for (off_t at = 0; at < 8 * (off_t)sizeof big; at += size * sizeof big) {
        MPI_Barrier(MPI_COMM_WORLD);
        CHECK(write(fd, big, sizeof big) == sizeof big);
        MPI_Barrier(MPI_COMM_WORLD);
        char first, later;
        CHECK(pread(fd, &first, 1, at) == 1);
        for (size_t within = 1 << 20; within < sizeof big; within += 1 << 20)
            CHECK(pread(fd, &later, 1, at + within) == 1 && later == first);
    }
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "WAY");
    const char *way = argv[1];
    if (!strcmp(way, "appends")) appends();
    if (!strcmp(way, "left")) return left_behind(), pass("descriptors");
    if (rank == 0 && !strcmp(way, "places")) places();
    if (rank == 0 && !strcmp(way, "inherited")) inherited();
    if (rank == 0 && !strcmp(way, "offsets")) offsets();
    if (rank == 0 && !strcmp(way, "transfers")) transfers();
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("ready"), fflush(stdout);
    while (!is_told("stop")) usleep(10000);
    if (!strcmp(way, "inherited")) CHECK(holds("log", "once"));
    if (!strcmp(way, "offsets")) CHECK(holds("offsets", "abbcdde"));
    return pass("descriptors");
}
