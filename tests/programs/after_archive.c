/* Says `ready`, and once it is told to `go` changes the file `data` in the way that it is given, and says `changed`.
 * It ends when there is a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#define IS(way) (!strcmp(argv[1], way))

enum { MIB = 1 << 20, PAGE = 4096, BOTH = PROT_READ | PROT_WRITE };

static void append(const char *path) {
    int fd = open(path, O_WRONLY | O_CREAT | O_APPEND, 0644);
    REQUIRE(write(fd, "rank\n", 5) == 5 && !close(fd), "cannot write");
}

static char *map(int flags, size_t len, int protection) {
    int fd = open("data", flags);
    char *bytes = mmap(NULL, len, protection, MAP_SHARED, fd, 0);
    REQUIRE(bytes != MAP_FAILED && !close(fd), "cannot map");
    return bytes;
}

/* The first step moves it, since the address that follows a new mapping is taken. */
static void grow(char *bytes, int protection) {
    bytes = mremap(mremap(bytes, PAGE, 2 * MIB, MREMAP_MAYMOVE), 2 * MIB, 6 * MIB, MREMAP_MAYMOVE);
    REQUIRE(bytes != MAP_FAILED, "cannot grow");
    REQUIRE(protection == BOTH || !mprotect(bytes, 6 * MIB, BOTH), "cannot protect");
    bytes[MIB]++, bytes[5 * MIB]++;
    munmap(bytes, 6 * MIB);
}

/* Prints the time of change of `data`, as it is seen in the given way, and then changes the file. */
static void print_time(int is_by_instruction) {
    struct stat status = {0};
    long result = SYS_stat;
    if (is_by_instruction) {
        __asm__ volatile("syscall" : "+a"(result) : "D"("data"), "S"(&status) : "rcx", "r11", "memory");
        printf("time %ld.%09ld\n", status.st_ctim.tv_sec, status.st_ctim.tv_nsec), fflush(stdout);
    } else {
        REQUIRE(!system("env -u LD_PRELOAD stat -c 'time %z' data"), "the command failed");
    }
    append("data");
}

int main(int argc, char **argv) {
    if (argc == 2 && IS("grow-alone")) return grow(map(O_RDWR, PAGE, BOTH), BOTH), 0;
    if (argc == 2 && IS("script")) return execl("/bin/sh", "sh", "-c", "$0 wait && $0 grow-alone && echo grown && sleep 1000", argv[0], NULL);
    start(&argc, &argv, 1, "WAY");
    if (IS("leave")) {
        REQUIRE(rank == 0 || !system("sh command"), "the command failed");
        MPI_Finalize();
        while (rank == 0 && access("stop", F_OK)) usleep(10000);
        return 0;
    }
    char *held = IS("protect") ? map(O_RDWR, 16 * MIB, PROT_READ) : NULL;
    if (rank == 0 && (IS("watch") || IS("input"))) held = map(O_RDONLY, 16 * MIB, PROT_READ);
    int written = IS("watch") ? open("data", O_WRONLY) : -1;
    long count = 0;
    if (rank == 0) puts("ready"), fflush(stdout);
    /* In one way the changes go on across the archive. */
    for (; !is_told("go"); usleep(1000), MPI_Barrier(MPI_COMM_WORLD)) {
        for (int i = 0; IS("watch") && rank == 1 && i < 20; i++, usleep(1000)) {
            count++;
            REQUIRE(pwrite(written, &count, sizeof count, 8 * MIB) == sizeof count, "cannot write");
        }
    }
    MPI_Bcast(&count, 1, MPI_LONG, size - 1, MPI_COMM_WORLD);
    if (IS("watch") && rank == 0) REQUIRE(*(long *)(held + 8 * MIB) == count, "the mapping is out of date");
    if (IS("share")) {
        mkdir("results", 0755);
        append("data"), append("data"), append("results/rank");
        REQUIRE(!system("echo child >>data; (echo child >>data); echo child >results/child"), "the command failed");
    }
    if (IS("command")) REQUIRE(!system("sh command"), "the command failed");
    if (IS("time-unwatched") || IS("time-own")) print_time(IS("time-own"));
    if (IS("grow")) grow(map(O_RDWR, PAGE, BOTH), BOTH);
    if (IS("grow-protected")) grow(map(O_RDWR, PAGE, PROT_READ), PROT_READ);
    if (IS("protect")) {
        REQUIRE(!mprotect(held, 16 * MIB, BOTH), "cannot protect");
        held[MIB]++, held[5 * MIB]++;
    }
    if (IS("futimesat")) REQUIRE(!syscall(SYS_futimesat, AT_FDCWD, "data", (long[]){1, 0, 1, 0}), "cannot set the time");
    if (IS("grow-child") || IS("grow-inherited") || IS("fexecve") || IS("fexecve-watched")) {
        int status = 1;
        if (IS("grow-inherited")) held = map(O_RDWR, PAGE, BOTH);
        if (!fork()) {
            if (argv[1][0] == 'g') grow(held ? held : map(O_RDWR, PAGE, BOTH), BOTH), _exit(0);
            fexecve(open("/bin/true", O_RDONLY), (char *[]){"true", NULL}, IS("fexecve") ? (char *[]){NULL} : environ);
            _exit(1);
        }
        REQUIRE(wait(&status) > 0 && status == 0, "the child failed");
    }
    if (IS("exec")) MPI_Finalize(), execve("/bin/sh", (char *[]){"sh", "-c", "echo changed; sleep 1000", NULL}, (char *[]){NULL});
    if (IS("wait")) return pass("after archive");
    if (rank == 0) puts("changed"), fflush(stdout);
    while (!is_told("stop")) usleep(10000);
    return pass("after archive");
}
