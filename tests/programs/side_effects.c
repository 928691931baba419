/* Rank 1 makes calls that do more than return a result, says `ready`, and checks their effects once there is a file `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/times.h>
#include <sys/wait.h>
#include <time.h>

static volatile sig_atomic_t caught;

static void count(int signal) { (void)signal, caught++; }

static void await(const char *word) {
    while (access(word, F_OK) != 0) usleep(5000);
}

static void hold(void) { puts("ready"), fflush(stdout), await("stop"); }

static int data(void) {
    int file = open("data", O_RDWR | O_CREAT, 0666);
    return pwrite(file, "0", 1, 0), file;
}

static void signals(void) {
    static char bytes[1 << 20];
    signal(SIGPIPE, count), signal(SIGXFSZ, count);
    FILE *child = popen("head -c1 >/dev/null", "w");
    write(fileno(child), bytes, sizeof bytes), write(fileno(child), bytes, 1), pclose(child);
    int file = data(), log = open("data", O_WRONLY | O_APPEND);
    setrlimit(RLIMIT_FSIZE, &(struct rlimit){1, RLIM_INFINITY});
    pwrite(file, "1", 1, 1), ftruncate(file, 2), write(log, "1", 1);
    setrlimit(RLIMIT_FSIZE, &(struct rlimit){RLIM_INFINITY, RLIM_INFINITY});
    hold();
    REQUIRE(caught == 5, "%d signals were caught", caught);
}

/* Each child uses at least 100 ms. */
static void usage(void) {
    system("exec ./burn");
    if (!fork()) execl("./burn", "./burn", NULL);
    wait(NULL), hold();
    system("exec ./burn");
    struct rusage used;
    struct tms ticks;
    getrusage(RUSAGE_CHILDREN, &used), times(&ticks);
    double seconds = used.ru_utime.tv_sec + used.ru_stime.tv_sec + (used.ru_utime.tv_usec + used.ru_stime.tv_usec) / 1e6;
    REQUIRE(seconds > 0.29 && ticks.tms_cutime + ticks.tms_cstime > 27, "the children used %g s", seconds);
}

static void locked(void) {
    int file = data();
    char *mapped = mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0), text[1000] = {0};
    lockf(file, F_LOCK, 0), pwrite(file, "12", 2, 0), munmap(mapped, 1);
    sprintf(text, "/proc/self/fdinfo/%d", file);
    read(open(text, O_RDONLY), text, sizeof text - 1);
    REQUIRE(strstr(text, "POSIX"), "the lock has gone");
}

static void protected(void) {
    char *mapped = mmap(NULL, 1, PROT_READ, MAP_SHARED, data(), 0);
    hold();
    if (!fork()) mprotect(mapped, 1, PROT_READ | PROT_WRITE), *mapped = '1', creat("stored", 0666), sleep(1000);
    wait(NULL);
}

static void deleted(void) {
    int file = data();
    MPI_Barrier(MPI_COMM_WORLD);
    volatile char *mapped = rank ? mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0) : NULL;
    if (rank == 1) close(file), unlink("data"), hold();
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) pwrite(file, "1", 1, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    REQUIRE(rank == 0 || *mapped == '1', "the mapping is out of date");
}

int main(int argc, char **argv) {
    if (!strcmp(argv[0], "./burn")) {
        for (struct timespec used = {0}; !used.tv_sec && used.tv_nsec < 100000000;) clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
        return 0;
    }
    start(&argc, &argv, 1, "WAY");
    if (!strcmp(argv[1], "deleted")) deleted();
    else if (rank == 0) symlink(argv[0], "burn");
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && !strcmp(argv[1], "signals")) signals();
    if (rank == 1 && !strcmp(argv[1], "usage")) usage();
    if (rank == 1 && !strcmp(argv[1], "locked")) locked();
    if (rank == 1 && !strcmp(argv[1], "protected")) protected();
    return pass(argv[1]);
}
