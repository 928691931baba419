/* Unusual names, arguments and redirections, on one rank. It does one half of each before there is a file `go`, and checks
 * the rest afterwards. */
#define _GNU_SOURCE
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/uio.h>
#include <sys/un.h>
#include <sys/wait.h>

#define CHECK(condition) REQUIRE(condition, "line %d: %s", __LINE__, #condition)

static void await(const char *word) {
    /* Within `disks.sh`, which looks for this line. */
    if (getenv("INSIDE")) printf("waiting for %s\n", word), fflush(stdout);
    close(creat("ready", 0644));
    while (!is_told(word)) usleep(10000);
}

static void loops(void) {
    static char deep[4000] = "deep";
    while (strlen(deep) < 3990) strcat(deep, "/x");
    const char *links[][2] = {{"latest", "latest/../latest"}, {"twice", "twice/twice/twice"}, {"deep", deep}};
    for (int at = 0; at < 3; at++) {
        CHECK(symlink(links[at][1], links[at][0]) == 0);
        CHECK(creat(links[at][0], 0644) == -1 && errno == ELOOP);
        CHECK(unlink(links[at][0]) == 0);
    }
    await("go");
}

static void names(void) {
    const char *names[] = {".nfs_timings", ".nfs000000000000000100000001", "draft (deleted)"};
    int fds[3];
    char *mapped[3];
    struct stat status;
    for (int at = 0; at < 3; at++) {
        fds[at] = open(names[at], O_RDWR | O_CREAT, 0644);
        CHECK(write(fds[at], "a", 1) == 1);
        mapped[at] = mmap(NULL, 2, PROT_READ, MAP_SHARED, fds[at], 0);
    }
    await("go");
    for (int at = 0; at < 3; at++) {
        CHECK(write(fds[at], "b", 1) == 1 && stat(names[at], &status) == 0 && status.st_size == 2);
        CHECK(mapped[at][1] == 'b');
    }
}

static void redirected(void) {
    FILE *early = popen("sort", "w"), *late = popen("cat", "w");
    fputs("b\na\n", early), fputs("c\n", late);
    CHECK(freopen("result", "w", stdout) && puts("42") > 0 && pclose(early) == 0);
    CHECK(fclose(stdout) == 0 && pclose(late) == 0);
    await("go");
}

static dev_t device_of(const char *path) {
    struct stat status;
    struct statx other;
    CHECK(stat(path, &status) == 0 && statx(AT_FDCWD, path, 0, 0, &other) == 0);
    CHECK(status.st_dev == makedev(other.stx_dev_major, other.stx_dev_minor));
    return status.st_dev;
}

/* Each computer has a mount of its own at each of these. Calls that name the last are not recorded. */
static void devices(void) {
    struct stat opened;
    int fd = open("/var/tmp", O_DIRECTORY), code;
    CHECK(symlink("/usr/local/share", "share") == 0);
    dev_t disk = device_of("/mnt"), share = device_of("share");
    await("go");
    CHECK(device_of("/mnt") == disk && device_of("share") == share && device_of("/usr/local/share") == share);
    dev_t store = device_of("/var/tmp/store");
    CHECK(fstat(fd, &opened) == 0 && opened.st_dev == store && store != disk);
    if (!fork()) _exit(device_of("/mnt") != disk);
    CHECK(wait(&code) > 0 && code == 0);
}

/* Opens an input as Fortran does. If there is a file `spoil`, it writes to that too. */
static void staged(void) {
    char first, expected = access("spoil", F_OK) ? '0' : '1';
    close(open("/mnt/f", O_RDWR));
    int fd = open("/mnt/f", O_RDWR);
    CHECK(expected == '0' || write(fd, "1", 1) == 1);
    await("go");
    CHECK(pread(fd, &first, 1, 0) == 1 && first == expected);
}

static void arguments(void) {
    static struct iovec many[1500];
    static char byte = 'x', *volatile nowhere;
    for (int at = 0; at < 1500; at++) many[at] = (struct iovec){&byte, 1};
    FILE *command = popen("cat", "w");
    int fd = open("data", O_RDWR | O_CREAT, 0644), both[] = {fd, fileno(command)};
    for (int at = 0; at < 2; at++) {
        CHECK(write(both[at], nowhere, 5) == -1 && errno == EFAULT && write(both[at], nowhere, 0) == 0);
        CHECK(writev(both[at], many, 1500) == -1 && errno == EINVAL);
        CHECK(writev(both[at], (void *)nowhere, 2) == -1 && errno == EFAULT);
        CHECK(writev(both[at], (struct iovec[]){{NULL, 1}, {&byte, 1}}, 2) == -1 && errno == EFAULT);
    }
    CHECK(pclose(command) == 0 && writev(fd, many, 1024) == 1024);
    CHECK(writev(fd, (struct iovec[]){{NULL, 0}, {&byte, 1}}, 2) == 1 && lseek(fd, 0, SEEK_END) == 1025);
    CHECK(pread(fd, nowhere, 5, 0) == -1 && errno == EFAULT);
    CHECK(preadv(fd, many, 1500, 0) == -1 && errno == EINVAL);
    CHECK(ioctl(fd, FIONBIO, &(int){1}) == 0);
    await("go");
    CHECK(fcntl(fd, F_GETFL) & O_NONBLOCK);
    CHECK(ioctl(fd, FIONBIO, &(int){0}) == 0 && !(fcntl(fd, F_GETFL) & O_NONBLOCK));
}

static int bound_to(const char *path) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    int fd = socket(AF_UNIX, SOCK_STREAM, 0);
    strcpy(address.sun_path, path);
    return bind(fd, (void *)&address, sizeof address) || listen(fd, 1) ? close(fd), -1 : fd;
}

static void sockets(void) {
    CHECK(close(bound_to("removed")) == 0 && bound_to("removed") == -1 && unlink("removed") == 0);
    CHECK(close(bound_to("old")) == 0 && rename("old", "new") == 0 && unlink("new") == 0);
    CHECK(mkdir("gone", 0700) == 0 && close(bound_to("gone/s")) == 0 && unlink("gone/s") == 0 && rmdir("gone") == 0);
    CHECK(close(bound_to("left")) == 0);
    await("go");
    CHECK(access("removed", F_OK) && access("old", F_OK) && access("new", F_OK) && unlink("left") == 0);
}

static void listening(void) {
    CHECK(bound_to("control") >= 0);
    await("go");
}

static ino_t inode_at(const char *path) {
    struct stat status;
    CHECK(stat(path, &status) == 0);
    return status.st_ino;
}

/* On the next computer, `h` has the number that `g` had on the first. */
static void inodes(void) {
    struct stat opened, made;
    ino_t examined = inode_at("/mnt/f");
    int file = open("/mnt/g", O_RDONLY);
    CHECK(fstat(file, &opened) == 0 && close(file) == 0);
    file = creat("/mnt/new", 0644);
    CHECK(write(file, "1", 1) == 1 && fstat(file, &made) == 0 && close(file) == 0 && rename("/mnt/new", "/mnt/own") == 0);
    await("go");
    REQUIRE(inode_at("/mnt/f") == examined && inode_at("/mnt/g") == opened.st_ino, "the input has another inode");
    REQUIRE(inode_at("/mnt/own") == made.st_ino, "the file that has followed the rank has another inode");
    REQUIRE(inode_at("/mnt/h") != opened.st_ino, "two files have one inode");
    CHECK(unlink("/mnt/own") == 0);
}

static void bound_late(void) {
    await("go");
    REQUIRE(close(bound_to("control")) == 0, "the socket's name is taken");
    await("end");
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "WAY");
    if (!strcmp(argv[1], "loops")) loops();
    if (!strcmp(argv[1], "names")) names();
    if (!strcmp(argv[1], "redirected")) redirected();
    if (!strcmp(argv[1], "devices")) devices();
    if (!strcmp(argv[1], "staged")) staged();
    if (!strcmp(argv[1], "arguments")) arguments();
    if (!strcmp(argv[1], "sockets")) sockets();
    if (!strcmp(argv[1], "listening")) listening();
    if (!strcmp(argv[1], "inodes")) inodes();
    if (!strcmp(argv[1], "bound_late")) bound_late();
    MPI_Finalize();
}
