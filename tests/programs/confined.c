/* Runs into a limit of its own making in every round, and requires what the kernel does to any process. */
#define _GNU_SOURCE
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>

#define DO(call) REQUIRE((call) >= 0, "%s: %s", #call, strerror(errno))
#define REFUSED(call, error) REQUIRE((call) < 0 && errno == error, "%s: %s", #call, strerror(errno))

static char name[32], other[32];
static int held, appended, scratch;

static void limit(int resource, rlim_t most) {
    struct rlimit shown;
    DO(setrlimit(resource, &(struct rlimit){most, most}));
    DO(getrlimit(resource, &shown));
    REQUIRE(shown.rlim_cur == most && shown.rlim_max == most, "another limit is shown");
    REFUSED(setrlimit(resource, &(struct rlimit){most, most + 1}), EPERM);
}

static void use_up_descriptors(long round) {
    if (round == 0) {
        limit(RLIMIT_NOFILE, 64);
        REQUIRE(system("test $(ulimit -n) = 64") == 0, "a child has another limit");
        while (dup(held) >= 0) {}
    }
    REFUSED(dup(held), EMFILE);
    REFUSED(open(name, O_RDONLY), EMFILE);
    REFUSED(open(other, O_WRONLY | O_CREAT, 0600), EMFILE);
    REFUSED(pipe((int[2]){0}), EMFILE);
    DO(close(63));
    REQUIRE(open(other, O_WRONLY | O_CREAT, 0600) == 63, "the last descriptor is refused");
}

static void use_up_size(long round) {
    if (round == 0) {
        signal(SIGXFSZ, SIG_IGN), limit(RLIMIT_FSIZE, 512);
        REQUIRE(system("test $(ulimit -f) = 1") == 0, "a child has another limit");
    }
    REQUIRE(pwrite(held, "ab", 2, 511) == 1, "a write passes the limit");
    REFUSED(pwrite(held, "a", 1, 512), EFBIG);
    REFUSED(pwrite(scratch, "a", 1, 512), EFBIG);
    REFUSED(ftruncate(held, 513), EFBIG);
    DO(close(open(other, O_WRONLY | O_CREAT, 0600)));
}

static void shut_itself_out(long round) {
    if (round == 0) DO(fchmod(held, 0) | fchmod(appended, 0) | fchmod(scratch, 0));
    if (round == 0) DO(write(open(".", O_WRONLY | O_TMPFILE, 0666), "unreadable", 10));
    int file = open(".", O_RDWR | O_TMPFILE, 0666);
    DO(write(file, "x", 1) | close(file));
    DO(mkdir(other, 0777));
    DO(rmdir(other));
    file = open(other, O_WRONLY | O_CREAT, 0666);
    DO(write(file, "x", 1));
    DO(lockf(file, F_LOCK, 0));
    DO(close(file));
    REFUSED(open(other, O_RDONLY), EACCES);
    if (round == 0) REQUIRE(system("f=child-$$; echo x > $f && rm -f $f") == 0, "a child has failed");
}

int main(int argc, char **argv) {
    if (argc > 1 && !strcmp(argv[1], "modes")) umask(0777);
    start(&argc, &argv, 1, "descriptors|size|modes");
    void (*confine)(long) = *argv[1] == 'd' ? use_up_descriptors : *argv[1] == 's' ? use_up_size : shut_itself_out;
    sprintf(name, "held-%d", rank), sprintf(other, "log-%d", rank);
    DO(held = open(name, O_RDWR | O_CREAT, 0666));
    DO(appended = open(other, O_WRONLY | O_CREAT | O_APPEND, 0666));
    sprintf(other, "other-%d", rank);
    DO(scratch = open(other, O_RDWR | O_CREAT, 0666));
    DO(unlink(other));
    for (long round = 0, seen; round == 0 || !is_told("stop"); round++) {
        confine(round);
        DO(unlink(other));
        DO(pwrite(held, &round, sizeof round, 0));
        DO(ftruncate(appended, 0) | write(appended, "line\n", 5));
        REQUIRE(round == 0 || (pread(scratch, &seen, sizeof seen, 0) > 0 && seen == round - 1), "the scratch file is wrong");
        DO(pwrite(scratch, &round, sizeof round, 0));
        if (rank == 0 && round == 20) puts("under way"), fflush(stdout);
        usleep(2000);
    }
    return pass("confined");
}
