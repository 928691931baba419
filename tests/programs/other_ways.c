/* One rank prints, reads its stdin or writes a file in an unusual way, says so, and goes on until there is a file `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

static void print(void) {
    int file = open("/etc/passwd", O_RDONLY), ends[2];
    REQUIRE(sendfile(1, file, NULL, 2) == 2 && splice(file, NULL, 1, NULL, 2, 0) == 2, "no copy of the file");
    REQUIRE(!pipe(ends) && write(ends[1], " piped", 6) == 6, "no pipe");
    REQUIRE(tee(ends[0], 1, 99, 0) == 6 && splice(ends[0], NULL, 1, NULL, 99, 0) == 6, "no copy of the pipe");
    REQUIRE(splice(ends[0], NULL, 1, NULL, 99, SPLICE_F_NONBLOCK) < 0 && errno == EAGAIN, "the pipe is not empty");
    REQUIRE(vmsplice(1, &(struct iovec){" lent", 5}, 1, 0) == 5, "no vmsplice");
    REQUIRE(pwritev2(1, &(struct iovec){" last\n", 6}, 1, -1, 0) == 6, "no pwritev2");
}

static void echo(int fd) {
    char line[2];
    REQUIRE(read(fd, line, 2) == 2 && write(1, line, 2) == 2, "no line");
}

static void write_long(void) {
    MPI_File file;
    MPI_File_open(MPI_COMM_WORLD, "long", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
    MPI_File_set_view(file, 4, MPI_LONG, MPI_LONG, "external32", MPI_INFO_NULL);
    MPI_File_write(file, &(long){'L'}, 1, MPI_LONG, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "print|stdin|long");
    int again = -1;
    if (!strcmp(argv[1], "print")) print();
    if (!strcmp(argv[1], "long")) write_long();
    if (!strcmp(argv[1], "stdin")) {
        echo(0), echo(again = open("/dev/stdin", O_RDONLY));
        REQUIRE(!system("head -c 2 /dev/stdin"), "no child");
        echo(0);
    }
    puts("under way"), fflush(stdout);
    while (!is_told("stop")) usleep(2000);
    if (again >= 0) echo(again), echo(0), echo(open("/proc/self/fd/0", O_RDONLY));
    MPI_Finalize();
    return 0;
}
