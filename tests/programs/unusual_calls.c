/* Makes files under `out`, and says `ready`. Once there is a file called `go` it changes them at random, with the less
 * usual calls and paths, and says `changed`. It ends once there is a file called `stop`.
 *
 * Its first argument is a seed. The second says who makes the changes: the `rank`, or a `child`. A call that fails is
 * as good as any, since all that is checked is that a resume takes back what was done. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <sys/xattr.h>

#define FILES 64
#define BLOCK (1 << 20)

static char bytes[3 * BLOCK];

/* One of the ways to name file `number`, which is open as `file`. */
static const char *spelled(int number, int file) {
    static char path[64];
    const char *by_name[] = {"%d", "/proc/self/cwd/%d"}, *by_descriptor[] = {"/dev/fd/%d", "/proc/self/fd/%d"};
    if (rand() % 2) sprintf(path, by_name[rand() % 2], number);
    else sprintf(path, by_descriptor[rand() % 2], file);
    return path;
}

/* Each file's first change is the one that must be recorded, so each gets a kind of its own before any gets a second. */
static void change(int number, int kind) {
    static const int modes[] = {0, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, FALLOC_FL_ZERO_RANGE,
                                FALLOC_FL_COLLAPSE_RANGE, FALLOC_FL_INSERT_RANGE};
    char name[16], other[16], fresh[64];
    sprintf(name, "%d", number), sprintf(other, "%d", rand() % (number + 1));
    sprintf(fresh, "/proc/self/cwd/new%d", rand());
    int file = open(name, O_RDWR), source = open("source", O_RDONLY), more = -1, ends[2];
    off_t at = rand() % 3 * BLOCK + rand() % 2 * 4096;
    struct iovec part = {bytes + rand() % 1000, 100};
    lseek(file, at, SEEK_SET);
    switch (kind % 16) {
    case 0: renameat2(AT_FDCWD, name, AT_FDCWD, rand() % 4 ? other : "directory", RENAME_EXCHANGE); break;
    case 1: pwritev2(file, &part, 1, rand() % 2 ? at : -1, rand() % 2 ? RWF_APPEND : RWF_DSYNC); break;
    /* The flag is RWF_NOAPPEND, which Linux has had since 6.9. */
    case 2: pwritev2(more = open(name, O_WRONLY | O_APPEND), &part, 1, at, 0x20); break;
    case 3: sendfile(file, source, NULL, 5000); break;
    case 4: copy_file_range(source, NULL, file, rand() % 2 ? &at : NULL, 5000, 0); break;
    case 5:
        if (pipe(ends) == 0 && write(ends[1], bytes + 7, 100) > 0) splice(ends[0], NULL, file, rand() % 2 ? &at : NULL, 100, 0);
        close(ends[0]), close(ends[1]);
        break;
    case 6: fallocate(file, modes[rand() % 5], at, 8192); break;
    case 7:
        more = open(".", O_TMPFILE | O_RDWR, 0666);
        (void)!write(more, bytes, 100);
        sprintf(other, "/dev/fd/%d", more);
        linkat(AT_FDCWD, other, AT_FDCWD, fresh, AT_SYMLINK_FOLLOW);
        (void)!write(more, bytes, 100);
        break;
    case 8:
        if (rand() % 2) linkat(file, "", AT_FDCWD, fresh, AT_EMPTY_PATH);
        else linkat(AT_FDCWD, spelled(number, file), AT_FDCWD, fresh, AT_SYMLINK_FOLLOW);
        (void)!write(more = open(fresh, O_WRONLY), bytes + 9, 100);
        break;
    case 9: (void)!write(more = open(spelled(number, file), O_WRONLY | O_CREAT | O_TRUNC, 0666), bytes + 3, 100); break;
    case 10: (void)!write(more = open(fresh, O_WRONLY | O_CREAT, 0666), bytes, 100); break;
    case 11: (void)!truncate(spelled(number, file), at); break;
    case 12: rand() % 2 ? setxattr(spelled(number, file), "user.new", "1", 1, 0) : fremovexattr(file, "user.old"); break;
    case 13: rand() % 2 ? chown(spelled(number, file), 1, 1) : fchownat(file, "", 1, 1, AT_EMPTY_PATH); break;
    case 14: more = syscall(SYS_openat2, AT_FDCWD, name, &(struct open_how){O_WRONLY | O_TRUNC, 0, 0}, 24); break;
    case 15: unlink(name), (void)!write(file, bytes + 5, 100); break;
    }
    close(file), close(source), close(more);
}

static void make(const char *name, size_t size) {
    int file = open(name, O_WRONLY | O_CREAT, 0666);
    /* Most of it is a hole, with bytes where the changes will be. */
    for (size_t at = 0; at < size; at += BLOCK) REQUIRE(pwrite(file, bytes + rand() % BLOCK, 16384, at) > 0, "no room");
    fsetxattr(file, "user.old", "0", 1, 0);
    close(file);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 2, "SEED rank|child");
    srand(atoi(argv[1]));
    for (size_t at = 0; at < sizeof bytes; at++) bytes[at] = rand();
    REQUIRE(mkdir("out", 0777) == 0 && chdir("out") == 0 && mkdir("directory", 0777) == 0, "no directory");
    make("source", 1), make("directory/inner", 1);
    for (int number = 0; number < FILES; number++) {
        char name[16];
        sprintf(name, "%d", number), make(name, 3 * BLOCK);
    }
    puts("ready"), fflush(stdout);
    while (access("../go", F_OK) != 0) usleep(5000);

    int is_for_child = strcmp(argv[2], "child") == 0, status = 0;
    if (!is_for_child || fork() == 0) {
        for (int number = 0; number < FILES; number++) change(number, number);
        for (int more = 0; more < FILES; more++) change(rand() % FILES, rand());
        if (is_for_child) _exit(0);
    }
    REQUIRE(!is_for_child || (wait(&status) > 0 && status == 0), "the child failed");
    puts("changed"), fflush(stdout);
    while (access("../stop", F_OK) != 0) usleep(5000);
    MPI_Finalize();
}
