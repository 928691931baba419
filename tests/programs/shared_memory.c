/* Rank 1 learns something from a child through what has no name, in one of several ways. It keeps that to itself until
 * the end, so no comparison of messages would notice if replay learnt something else. */
#define _GNU_SOURCE
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/shm.h>
#include <sys/wait.h>

#define DO(call) REQUIRE((call) >= 0, "%s: %s", #call, strerror(errno))
#define START_CHILD(work) if (fork() == 0) work, _exit(0)
#define IN_CHILD(work) do { START_CHILD(work); DO(wait(NULL)); } while (0)

static int sealed = -1;

static char byte_at(int file, long offset) {
    char byte = 0;
    DO(pread(file, &byte, 1, offset));
    return byte;
}

static char next_byte(int file) {
    char bytes[8] = {0};
    read(file, bytes, sizeof bytes);
    return bytes[0];
}

static char *map(int file, int protection) {
    return mmap(NULL, 1, protection, MAP_SHARED | (file < 0 ? MAP_ANONYMOUS : 0), file, 0);
}

static int holding_zero(int file) {
    DO(write(file, "0", 1));
    return file;
}

static char written(int file) {
    IN_CHILD(pwrite(file, "1", 1, 0));
    return byte_at(file, 0);
}

static char memfd(void) {
    sealed = holding_zero(memfd_create("data", MFD_ALLOW_SEALING));
    DO(fcntl(sealed, F_ADD_SEALS, F_SEAL_GROW));
    return written(sealed);
}

static char posix(void) {
    char name[32];
    sprintf(name, "/test-of-regrow-%d", getpid());
    int file = shm_open(name, O_RDWR | O_CREAT | O_EXCL, 0600);
    DO(shm_unlink(name));
    return written(holding_zero(file));
}

/* A store to a page that has been read changes none of the file's times. */
static char stored(void) {
    int file = holding_zero(memfd_create("data", 0));
    volatile char *data;
    IN_CHILD((data = map(file, PROT_READ | PROT_WRITE), *data = *data + 1));
    return byte_at(file, 0);
}

static char appended(void) {
    int file = holding_zero(fileno(tmpfile()));
    DO(fcntl(file, F_SETFL, O_APPEND));
    IN_CHILD(write(file, "1", 1));
    return byte_at(file, 1);
}

/* The rank reads the file before it has waited for the child. */
static char early(void) {
    int file = fileno(tmpfile()), ends[2];
    DO(pipe(ends));
    START_CHILD((write(file, "01", 2), write(ends[1], "!", 1)));
    next_byte(ends[0]);
    lseek(file, -1, SEEK_CUR);
    char byte = next_byte(file);
    DO(wait(NULL));
    close(ends[0]), close(ends[1]);
    return lseek(file, 0, SEEK_CUR) == 2 ? byte : 0;
}

static char command(void) {
    int ends[2];
    DO(pipe(ends));
    DO(dup2(ends[1], 9));
    DO(system("printf 1 >&9"));
    close(9), close(ends[1]);
    char byte = next_byte(ends[0]);
    close(ends[0]);
    return byte;
}

static char counter(void) {
    int counter = eventfd(0, EFD_NONBLOCK);
    IN_CHILD(eventfd_write(counter, '1'));
    return next_byte(counter);
}

/* The command inherits an eventfd, and leaves it alone. */
static char idle(void) {
    DO(eventfd(0, 0));
    return '1' + system("true");
}

/* The rank has used the pipe by itself. */
static char reused(void) {
    int ends[2];
    DO(pipe2(ends, O_NONBLOCK));
    holding_zero(ends[1]), next_byte(ends[0]);
    IN_CHILD(write(ends[1], "1", 1));
    return next_byte(ends[0]);
}

static char anonymous(void) {
    char *data = map(-1, PROT_READ | PROT_WRITE);
    IN_CHILD(*data = '1');
    return *data;
}

/* Only a mapping is left of the file when the child ends. */
static char spawned(void) {
    DO(dup2(holding_zero(fileno(tmpfile())), 9));
    char *data = map(9, PROT_READ), *arguments[] = {"sh", "-c", "printf 1 1<>/dev/fd/9", NULL};
    REQUIRE(posix_spawnp(&(pid_t){0}, "sh", NULL, NULL, arguments, environ) == 0, "sh cannot be spawned");
    for (int file = 3; file <= 9; file++) close(file);
    DO(wait(NULL));
    return *data;
}

/* The child inherits a mapping of a file that has since been deleted, and leaves it alone. */
static char deleted(void) {
    close(holding_zero(creat("mapped", 0666)));
    int file = open("mapped", O_RDONLY);
    char *data = map(file, PROT_READ), byte = *data;
    close(file), unlink("mapped");
    IN_CHILD((void)0);
    munmap(data, 1);
    return byte + 1;
}

/* The rank attaches the segment only when the child has gone. */
static char segment(void) {
    int segment = shmget(IPC_PRIVATE, 1, 0600);
    IN_CHILD(*(char *)shmat(segment, NULL, 0) = '1');
    char *data = shmat(segment, NULL, 0);
    DO(shmctl(segment, IPC_RMID, NULL));
    return *data;
}

int main(int argc, char **argv) {
    static const struct {
        const char *name;
        char (*learn)(void);
    } ways[] = {{"memfd", memfd}, {"posix", posix}, {"stored", stored}, {"appended", appended}, {"early", early},
                {"command", command}, {"counter", counter}, {"reused", reused}, {"anonymous", anonymous},
                {"spawned", spawned}, {"deleted", deleted}, {"segment", segment}, {"idle", idle}};
    start(&argc, &argv, 1, "WAY");
    int way = 0;
    while (strcmp(ways[way].name, argv[1])) way++;
    char learnt = rank == 1 ? ways[way].learn() : '1';
    Length length = length_of("20+", 1);
    for (long round = 0; has_more(&length, round); round++) {
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) puts("round done"), fflush(stdout);
        usleep(2000);
    }
    REQUIRE(learnt == '1', "it learnt %d", learnt);
    REQUIRE(sealed < 0 || fcntl(sealed, F_GET_SEALS) == F_SEAL_GROW, "the file has lost its seal");
    return pass(argv[1]);
}
