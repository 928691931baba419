/* Says `ready`, and once it is told to `go` changes the file `data` in the way that it is given, and says `changed`.
 * It ends when there is a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>
#include <sys/stat.h>

#define IS(way) (!strcmp(argv[1], way))

static void append(const char *path) {
    int fd = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644);
    REQUIRE(write(fd, "rank\n", 5) == 5 && !close(fd), "cannot write");
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "WAY");
    puts("ready"), fflush(stdout);
    while (!is_told("go")) usleep(10000);
    if (IS("share")) {
        mkdir("results", 0755);
        append("data"), append("data"), append("results/rank");
        REQUIRE(!system("echo child >>data; (echo child >>data); echo child >results/child"), "the command failed");
    }
    puts("changed"), fflush(stdout);
    while (!is_told("stop")) usleep(10000);
    return pass("after archive");
}
