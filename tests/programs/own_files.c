/* Each rank keeps changing a few files in a directory of its own, and checks them against what it remembers.
 * usage: own_files DIRECTORY. It ends soon after `go` is there. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>
#include <sys/stat.h>

enum { MOST = 1 << 22 };
static struct { const char *name; char bytes[MOST]; long len; } files[] = {{"log"}, {"appended"}, {"records"}, {"restart"}};

static void put(int which, int fd, long at, long step) {
    char line[24];
    int len = sprintf(line, "%d %ld\n", rank, step);
    if (pwrite(fd, line, len, at) != len) printf("a write is missing\n");
    memcpy(files[which].bytes + at, line, len);
    if (files[which].len < at + len) files[which].len = at + len;
}

static void compare(int which, int fd) {
    static char found[MOST];
    if (pread(fd, found, MOST, 0) != files[which].len || memcmp(found, files[which].bytes, files[which].len))
        printf("part of %s is missing\n", files[which].name);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "DIRECTORY");
    char own[99];
    sprintf(own, "%s/%d", argv[1], rank);
    if (mkdir(own, 0777) || chdir(own)) return 3;
    int home = open(getenv("PWD"), O_PATH), log = creat("log", 0640), records = open("records", O_RDWR | O_CREAT, 0600);
    for (long step = 0, left = 10; left; step++) {
        put(0, log, files[0].len, step);
        int fd = open("appended", O_WRONLY | O_APPEND | O_CREAT, 0666);
        put(1, fd, files[1].len, step), close(fd);
        put(2, records, step * 37 % 500, step), compare(2, records);
        /* A loss in the midst of a rename or a truncation there would halt the job. */
        if (step < 5 || left < 5) {
            files[3].len = 0, fd = creat("draft", 0444);
            put(3, fd, 0, step), close(fd), rename("draft", "restart");
            memset(files[2].bytes + 3, 0, 999), files[2].len = ftruncate(records, 3) + 3;
        }
        int is_ending = rank == 0 && faccessat(home, "go", F_OK, 0) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &is_ending, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        if (rank == 0 && step == 5) printf("waiting for go\n"), fflush(stdout);
        left -= is_ending, usleep(2000);
    }
    for (int which = 0; which < 4; which++) compare(which, open(files[which].name, O_RDONLY));
    struct stat status;
    if (stat("restart", &status) || status.st_mode & 0222) printf("the mode is missing\n");
    MPI_Finalize();
}
