/* Notes the times of a directory and of the files in it, and changes them once it is told to `go`. Just before that it
 * checks that they are as it noted them, and that a command sees them so. It ends when there is a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>
#include <sys/stat.h>

#define LIST "stat -c '%n %y %z' d d/* >"

static const char *const paths[] = {"d", "d/removed", "d/renamed", "d/appended", "d/untouched"};
enum { PATHS = sizeof paths / sizeof *paths };

static void append(const char *path) {
    int fd = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644);
    REQUIRE(write(fd, "x", 1) == 1 && !close(fd), "cannot write");
}

static int is_same(struct timespec one, struct timespec other) {
    return one.tv_sec == other.tv_sec && one.tv_nsec == other.tv_nsec;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    struct stat then[PATHS], now;
    mkdir("d", 0755);
    for (int i = 1; i < PATHS; i++) append(paths[i]);
    for (int i = 0; i < PATHS; i++) REQUIRE(!stat(paths[i], &then[i]), "no file");
    REQUIRE(!system(LIST "then"), "the command failed");
    puts("ready"), fflush(stdout);
    while (!is_told("go")) usleep(10000);

    for (int i = 0; i < PATHS; i++) {
        REQUIRE(!stat(paths[i], &now), "a file is gone");
        REQUIRE(is_same(now.st_mtim, then[i].st_mtim), "another time of modification");
        REQUIRE(is_same(now.st_ctim, then[i].st_ctim), "another time of change");
    }
    REQUIRE(!system(LIST "now && cmp then now"), "a command sees other times");
    REQUIRE(!unlink("d/removed") && !rename("d/renamed", "d/new"), "cannot change a name");
    append("d/appended");
    REQUIRE(!stat("d/appended", &now) && !is_same(now.st_ctim, then[3].st_ctim), "a change does not show");
    puts("changed"), fflush(stdout);
    while (!is_told("stop")) usleep(10000);
    return pass("newest file");
}
