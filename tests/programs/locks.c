/* Locks that are waited for, and what children do to a rank's locks and files. Rank 1 is the one to be killed,
 * once it has said `waiting`. It goes on when there is a file called `go`. */
#define _GNU_SOURCE
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <sys/file.h>
#include <sys/prctl.h>
#include <sys/wait.h>

static int file;

static void barrier(void) { MPI_Barrier(MPI_COMM_WORLD); }

static void await_test(void) {
    puts("waiting"), fflush(stdout);
    while (access("go", F_OK) != 0) usleep(2000);
}

/* Each adds one to the file's byte under the lock. Rank 1 has taken that already. */
static void count(const char *command) {
    char byte = '0';
    if (rank == 1) pwrite(file, &byte, 1, 0), fsync(file);
    barrier();
    if (rank == 1) await_test();
    if (rank == 0 && command) {
        REQUIRE(system(command) == 0, "the command failed");
    } else {
        if (rank == 0) REQUIRE(flock(file, LOCK_EX) == 0 && pread(file, &byte, 1, 0) == 1, "no lock");
        byte++, pwrite(file, &byte, 1, 0), flock(file, LOCK_UN);
    }
    barrier();
    REQUIRE(pread(file, &byte, 1, 0) == 1 && byte == '2', "the count is %c", byte);
}

/* Nothing between rank 1's writes needs a receipt, so its successor holds the second back until it makes one. */
static void write_ahead(void) {
    REQUIRE(lockf(file, F_LOCK, 0) == 0 && write(file, "a", 1) == 1, "the first write failed");
    raise(SIGSTOP);
    REQUIRE(write(file, "b", 1) == 1, "the second write failed");
}

/* Messages order a reader and a writer. With `LOCK_NB` neither waits for its lock, as HDF5 does not. */
static void read_then_write(const char *command, int flags) {
    if (rank == 1) REQUIRE(flock(file, LOCK_SH | LOCK_NB) == 0, "no lock");
    if (rank == 1) await_test(), close(file);
    barrier();
    if (rank == 1) return;
    puts("asking"), fflush(stdout);
    REQUIRE((command ? system(command) : flock(file, LOCK_EX | flags)) == 0, "a lock that nobody holds was refused");
}

/* The same order, but rank 0 only asks who has the lock. It then waits for a file called `stop`. */
static void read_then_ask(void) {
    struct flock whole = {.l_type = rank == 1 ? F_RDLCK : F_WRLCK};
    if (rank == 1) REQUIRE(fcntl(file, F_SETLK, &whole) == 0, "no lock");
    if (rank == 1) await_test(), close(file);
    barrier();
    if (rank == 1) return;
    puts("asking"), fflush(stdout);
    REQUIRE(fcntl(file, F_GETLK, &whole) == 0, "the query failed");
    puts(whole.l_type == F_UNLCK ? "it is free" : "it is locked"), fflush(stdout);
    while (access("stop", F_OK) != 0) usleep(2000);
}

static int set_lock(int is_range, int is_taken, int is_patient) {
    struct flock range = {.l_type = is_taken ? F_WRLCK : F_UNLCK, .l_len = sizeof(int) * (2 - rank)};
    if (is_range) return fcntl(file, is_patient ? F_SETLKW : F_SETLK, &range);
    return flock(file, is_taken ? LOCK_EX | (is_patient ? 0 : LOCK_NB) : LOCK_UN);
}

/* Rank 1 has the lock until the test has broken it. Then both count under it. Rank 0's range is the longer. */
static void contend(int is_range) {
    enum { TURNS = 200 };
    int count = 0;
    if (rank == 1) set_lock(is_range, 1, 1), await_test(), set_lock(is_range, 0, 0);
    barrier();
    for (int turn = 0; turn < TURNS; turn++) {
        while (set_lock(is_range, 1, turn % 8 == 0)) usleep(100);
        pread(file, &count, sizeof count, 0), usleep(200), count++, pwrite(file, &count, sizeof count, 0);
        set_lock(is_range, 0, 0);
    }
    barrier();
    REQUIRE(pread(file, &count, sizeof count, 0) > 0 && count == size * TURNS, "the count is %d", count);
}

static void ignore(int signal) { (void)signal; }

static void give_up(void) {
    struct flock byte = {.l_type = F_WRLCK, .l_start = rank, .l_len = 1};
    fcntl(file, F_SETLKW, &byte), barrier();
    byte.l_start = 1 - rank;
    if (rank == 0) {
        sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore}, NULL), ualarm(100000, 100000);
        REQUIRE(fcntl(file, F_SETLKW, &byte) < 0 && errno == EINTR, "the wait was not interrupted");
        signal(SIGALRM, SIG_IGN);
    }
    barrier();
    int refused = fcntl(file, F_SETLKW, &byte) < 0 && errno == EDEADLK;
    close(file);
    MPI_Allreduce(MPI_IN_PLACE, &refused, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    REQUIRE(refused == 1, "%d ranks were told of the deadlock", refused);
}

static void scratch(void) {
    char byte = 0;
    file = fileno(tmpfile()), write(file, "a", 1);
    if (fork() == 0) _exit(pwrite(file, "b", 1, 0) != 1);
    wait(NULL), barrier();
    if (rank == 1) await_test();
    REQUIRE(pread(file, &byte, 1, 0) == 1 && byte == 'b', "the child's write is lost");
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "WAY");
    if (getenv("HIDDEN") && rank == 1) prctl(PR_SET_DUMPABLE, 0);
    char command[32];
    file = open("count", O_RDWR | O_CREAT, 0666);
    sprintf(command, "flock %d", file);
    if (!strcmp(argv[1], "awaited")) rank == 1 && flock(file, LOCK_EX), count(NULL);
    if (!strcmp(argv[1], "for_parent")) rank == 1 && system(command), count(NULL);
    if (!strcmp(argv[1], "by_child"))
        rank == 1 && flock(file, LOCK_EX), count("flock count sh -c 'printf $(($(cat count) + 1)) 1<>count'");
    if (!strcmp(argv[1], "appended")) {
        if (rank == 1) flock(file, LOCK_EX), system("echo more >>count");
        barrier();
        if (rank == 1) await_test();
    }
    if (!strcmp(argv[1], "ahead") && rank == 1) write_ahead();
    if (!strcmp(argv[1], "query_after_reader")) read_then_ask();
    if (!strcmp(argv[1], "after_reader")) read_then_write(NULL, LOCK_NB);
    if (!strcmp(argv[1], "child_after_reader")) read_then_write("flock -n count true", 0);
    if (!strcmp(argv[1], "waits_after_reader")) read_then_write(NULL, 0);
    if (!strcmp(argv[1], "child_waits_after_reader")) read_then_write("flock count true", 0);
    if (!strncmp(argv[1], "contended", 9)) contend(strlen(argv[1]) > 9);
    if (!strcmp(argv[1], "given_up")) give_up();
    if (!strcmp(argv[1], "scratch")) scratch();
    if (!strcmp(argv[1], "background")) {
        if (rank == 1) system("sleep 120 >/dev/null 2>&1 &");
        barrier();
        if (rank == 1) await_test();
    }
    return pass(argv[1]);
}
