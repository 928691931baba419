/* Two ranks share files in ways that a successor could get wrong by guessing. Rank 1 is the one to be killed.
 * Each way checks itself in every round, and goes on until there is a file called `stop`. */
#define _GNU_SOURCE
#include "testing.h"
#include <errno.h>
#include <fcntl.h>
#include <glob.h>
#include <signal.h>
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#define DO(call) REQUIRE((call) >= 0, "round %ld: %s: %s", round_number, #call, strerror(errno))

static long round_number;
static int input, output;

static void barrier(void) { MPI_Barrier(MPI_COMM_WORLD); }

static void say(const char *line) { puts(line), fflush(stdout); }

/* A call that Regrow does not see, so that nothing is saved or synced for it. */
static long unseen(long number, long first, long second, long third) {
    __asm__ volatile(UNSEEN : "+a"(number) : "D"(first), "S"(second), "d"(third) : "rcx", "r11", "memory");
    return number;
}

static int has_been_told(const char *word) { return unseen(SYS_access, (long)word, F_OK, 0) == 0; }

static void await(const char *word) {
    while (!has_been_told(word)) usleep(1000);
}

/* Has the kernel stop a process at the next such change in the directory, unless `go` has been said. */
static void stop_at(long process, int change, const char *directory) {
    if (has_been_told("go")) return;
    long first = unseen(SYS_inotify_init, 0, 0, 0), watch = unseen(SYS_fcntl, first, F_DUPFD, 500);
    unseen(SYS_close, first, 0, 0);
    REQUIRE(unseen(SYS_inotify_add_watch, watch, (long)directory, change) >= 0 &&
                unseen(SYS_fcntl, watch, F_SETOWN, process) == 0 &&
                unseen(SYS_fcntl, watch, F_SETFL, O_ASYNC) == 0 && unseen(SYS_fcntl, watch, F_SETSIG, SIGSTOP) == 0,
            "%s cannot be watched", directory);
}

/* Has the kernel stop this process as it returns from its next such change in the directory. Regrow has then made the
 * change, and has written nothing down about the result. A successor, which comes after `go`, is not stopped. */
static void stop_within(int change, const char *directory) { stop_at(unseen(SYS_getpid, 0, 0, 0), change, directory); }

static void make(const char *path, const char *text) {
    int file = creat(path, 0666);
    DO(write(file, text, strlen(text)));
    DO(close(file));
}

static void append_to(const char *path) {
    int file = open(path, O_WRONLY | O_CREAT | O_APPEND, 0666);
    DO(write(file, "x", 1));
    DO(close(file));
}

static void require_size(const char *path, long size) {
    struct stat status;
    DO(stat(path, &status));
    REQUIRE(status.st_size == size, "%s has %ld bytes, and not %ld", path, (long)status.st_size, size);
}

static char first_byte(int file) {
    char byte = 0;
    DO(pread(file, &byte, 1, 0));
    return byte;
}

/* Rank 0 moves the directory in which rank 1 works, and makes another just like it. */
static void moved(void) {
    if (round_number == 0) {
        if (rank == 0) mkdir("run", 0777), make("run/input", "old");
        barrier();
        if (rank == 1) chdir("run"), input = open("input", O_RDONLY), output = creat("log", 0444);
        barrier();
        if (rank == 0) mkdir("done", 0777), rename("run", "done/first");
        if (rank == 0) mkdir("run", 0777), make("run/input", "new"), make("run/log", "");
    }
    if (rank == 1) {
        REQUIRE(first_byte(input) == 'o', "it read the new input");
        DO(write(output, "x", 1));
        append_to("tally");
    }
    barrier();
    if (rank == 0) require_size("done/first/log", round_number + 1), require_size("done/first/tally", round_number + 1);
}

/* Data in files whose names look like those of devices and of software. */
static void named(void) {
    char by_number[32];
    if (round_number == 0 && rank == 1) mkdir("__pycache__", 0777), mkdir("site-packages", 0777), output = creat("log", 0666);
    sprintf(by_number, "/dev/fd/%d", output);
    const char *paths[] = {"settings.py", "./__pycache__/data", "./site-packages/data", by_number, "/proc/self/cwd/data"};
    for (int index = 0; index < 5 && rank == 1; index++) append_to(paths[index]), require_size(paths[index], round_number + 1);
}

/* Calls that copy within the kernel, or take flags. */
static void copied(void) {
    if (rank != 1) return;
    if (round_number == 0) make("even", "0"), make("odd", "1"), output = open("to", O_RDWR | O_CREAT, 0666);
    int from = open("even", O_RDONLY), ends[2];
    char copies[4], expected = '0' + round_number % 2;
    DO(pipe(ends));
    DO(sendfile(output, from, &(off_t){0}, 1));
    DO(copy_file_range(from, &(off_t){0}, output, NULL, 1, 0));
    DO(splice(from, NULL, ends[1], NULL, 1, 0));
    DO(splice(ends[0], NULL, output, NULL, 1, 0));
    DO(pwritev2(output, &(struct iovec){&expected, 1}, 1, -1, RWF_APPEND));
    DO(pread(output, copies, 4, 4 * round_number));
    for (int index = 0; index < 4; index++) REQUIRE(copies[index] == expected, "copy %d is wrong", index);
    require_size("to", 4 * (round_number + 1));
    DO(renameat2(AT_FDCWD, "even", AT_FDCWD, "odd", RENAME_EXCHANGE));
    close(from), close(ends[0]), close(ends[1]);
}

/* A file is mapped, read and unmapped, and then another rank writes the next. */
static void mapped(void) {
    if (round_number == 0) input = open("data", O_RDWR | O_CREAT, 0666);
    if (rank == 0) DO(pwrite(input, &round_number, sizeof round_number, 0));
    barrier();
    long *data = mmap(NULL, sizeof *data, PROT_READ, MAP_SHARED, input, 0);
    REQUIRE(*data == round_number, "round %ld read %ld", round_number, *data);
    DO(munmap(data, sizeof *data));
}

/* Both add to a counter under a lock. In the first round rank 1 stops in the middle of its turn, while rank 0 wants one. */
static void take_turns(int (*lock)(void), int (*unlock)(void)) {
    long count = 0;
    if (round_number == 0) input = open("counter", O_RDWR | O_CREAT, 0666);
    if (round_number == 0 && rank == 0) barrier();
    while (lock() != 0) usleep(500);
    DO(pread(input, &count, sizeof count, 0));
    if (round_number == 0 && rank == 1) barrier(), say("waiting"), await("go");
    count++;
    DO(pwrite(input, &count, sizeof count, 0));
    DO(unlock());
    barrier();
    DO(pread(input, &count, sizeof count, 0));
    REQUIRE(count == 2 * (round_number + 1), "a turn was lost in round %ld", round_number);
}

static int try_flock(void) { return flock(input, LOCK_EX | LOCK_NB); }
static int end_flock(void) { return flock(input, LOCK_UN); }
static int wait_lockf(void) { return lockf(input, F_LOCK, 0); }
static int end_lockf(void) { return lockf(input, F_ULOCK, 0); }
static void tried(void) { take_turns(try_flock, end_flock); }
static void awaited(void) { take_turns(wait_lockf, end_lockf); }

/* Rank 1 raises a flag in a file, and rank 0 lowers it again. It must not be raised a second time. */
static void raise_flag(int by_child) {
    if (round_number == 0) {
        if (rank == 0) make("flag", "0");
        barrier();
        input = open("flag", O_RDWR);
        if (rank == 1) pwrite(input, "1", 1, 0), await("go");
        while (rank == 0 && first_byte(input) != '1') usleep(1000);
        if (rank == 0) by_child ? system("printf 0 1<>flag") : pwrite(input, "0", 1, 0), say("waiting");
        barrier();
    }
    REQUIRE(first_byte(input) == '0', "the flag was raised twice");
}

static void flag(void) { raise_flag(0); }
static void child(void) { raise_flag(1); }

/* The same with a name. Rank 1 stops either within the call that creates it, or after that. Or its daemon stops
 * within that call, which then returns, but whose result is never saved. */
static void pass_token(int stops_within, int stops_daemon) {
    if (round_number == 0) {
        if (rank == 1) mkdir("box", 0777);
        if (rank == 1 && stops_within) stop_within(IN_CREATE, "box");
        if (rank == 1 && stops_daemon) say("ready"), await("create"), stop_at(unseen(SYS_getppid, 0, 0, 0), IN_CREATE, "box");
        if (rank == 1) {
            int token = open("box/token", O_WRONLY | O_CREAT, 0666);
            unseen(SYS_mkdir, (long)"returned", 0777, 0);
            close(token), await("go");
        }
        while (rank == 0 && unlink("box/token") != 0) usleep(1000);
        if (rank == 0) say("waiting");
        barrier();
    }
    REQUIRE(access("box/token", F_OK) != 0, "the token was made twice");
}

static void token(void) { pass_token(0, 0); }
static void creating(void) { pass_token(1, 0); }
static void unsaved(void) { pass_token(0, 1); }

/* The size of the file that holds MPI-IO's shared pointer, or -1. */
static long pointer_size(void) {
    glob_t found;
    struct stat status = {.st_size = -1};
    if (glob("box/.shared-pointer.*", 0, NULL, &found) == 0) stat(found.gl_pathv[0], &status), globfree(&found);
    return status.st_size;
}

/* Both race to add numbers at the shared pointer, and each number must be there once. In the first round rank 1 stops
 * in its turn, when it has moved the pointer and has not yet written, while rank 0 wants one. */
static void pointer(void) {
    enum { EACH = 4, ALL = 2 * EACH };
    static MPI_File file;
    long first = round_number * ALL, found[ALL], seen = 0;
    if (round_number == 0) mkdir("box", 0777);
    if (round_number % 5 == 0) {
        MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
        MPI_File_open(MPI_COMM_WORLD, "box/data", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_APPEND, MPI_INFO_NULL, &file);
    }
    if (round_number == 0 && rank == 1) stop_within(IN_MODIFY, "box");
    while (round_number == 0 && rank == 0 && pointer_size() <= 0) usleep(1000);
    if (round_number == 0 && rank == 0) say("waiting");
    for (long number = first + rank; number < first + ALL; number += 2)
        (number < first + ALL - 2 ? MPI_File_write_shared : MPI_File_write_ordered)(file, &number, 1, MPI_LONG, MPI_STATUS_IGNORE);
    MPI_File_read_at(file, first * sizeof(long), found, ALL, MPI_LONG, MPI_STATUS_IGNORE);
    for (int index = 0; index < ALL; index++)
        if (found[index] >= first && found[index] < first + ALL) seen |= 1 << (found[index] - first);
    REQUIRE(seen == (1 << ALL) - 1 && (round_number > 0 || found[0] == 1), "a turn was lost in round %ld", round_number);
    require_size("box/data", (first + ALL) * sizeof(long));
    if (round_number % 5 < 4) return;
    MPI_File_close(&file);
    REQUIRE(pointer_size() < 0, "the pointer's file was left behind");
}

/* Both have a file open that has no name. */
static void nameless(void) {
    if (round_number == 0) {
        input = open("scratch", O_RDWR | O_CREAT, 0666);
        barrier();
        if (rank == 1) DO(unlink("scratch"));
    }
    char byte = round_number;
    if (rank == 0) DO(pwrite(input, &byte, 1, 0));
    barrier();
    REQUIRE(first_byte(input) == byte, "the ranks have different files");
}

/* Rank 1 fills a file and then marks its header, in one run of writes. Rank 0 reads the end once it sees the mark. */
static void header(void) {
    static char data[16 << 20];
    if (round_number > 0) return;
    if (rank == 0) make("data", "0");
    barrier();
    input = open("data", O_RDWR);
    memset(data, 'd', sizeof data);
    if (rank == 1) pwrite(input, "0", 1, 0), say("waiting"), await("go");
    if (rank == 1) pwrite(input, data, sizeof data, 4096), pwrite(input, "1", 1, 0);
    while (rank == 0 && first_byte(input) != '1') continue;
    require_size("data", 4096 + sizeof data);
}

/* Rank 0 changes and lengthens a file that rank 1 keeps mapped, and has a lock on. */
static void follow(int kind) {
    enum { WORDS = 40 * 512 };
    static long words[WORDS];
    static volatile long *data;
    long len = round_number < 20 ? 1 + round_number * 1000 : round_number % 16 ? 1 : WORDS;
    if (round_number == 0) input = open("data", O_RDWR | O_CREAT, 0666), data = mmap(NULL, sizeof words, PROT_READ, kind, input, 0);
    if (round_number == 0 && rank == 1) DO(lockf(input, F_LOCK, 1));
    struct flock lock = {.l_type = F_WRLCK};
    if (rank == 1 && has_been_told("stop")) unseen(SYS_fcntl, input, F_OFD_GETLK, (long)&lock);
    REQUIRE(lock.l_type == F_WRLCK, "the lock has been lost");
    for (long index = 0; index < len; index++) words[index] = round_number + index;
    if (rank == 0) DO(pwrite(input, words, len * sizeof *words, 0));
    barrier();
    for (long index = 0; index < len; index++) REQUIRE(data[index] == words[index], "round %ld read %ld", round_number, data[index]);
}

static void followed(void) { follow(MAP_SHARED); }
static void private(void) { follow(MAP_PRIVATE); }

/* The name by which a file was mapped goes. It has another, and changes once a successor has taken over. */
static void linked(void) {
    static volatile char *data;
    if (round_number == 0) {
        if (rank == 0) make("first", "0"), link("first", "second"), output = open("second", O_WRONLY);
        barrier();
        if (rank == 1) input = open("first", O_RDONLY), data = mmap(NULL, 1, PROT_READ, MAP_SHARED, input, 0), close(input);
        if (rank == 1) DO(unlink("first"));
    }
    char byte = rank == 0 && access("stop", F_OK) == 0 ? '1' : '0';
    if (byte == '1') DO(pwrite(output, &byte, 1, 0));
    MPI_Bcast(&byte, 1, MPI_CHAR, 0, MPI_COMM_WORLD);
    REQUIRE(rank == 0 || *data == byte, "the mapping is of a copy");
}

/* Rank 0 answers rank 1's last message with a change, when rank 1's successor has yet to read what led to that message. */
static void answer_late(int protection) {
    static volatile char *data;
    if (round_number == 0) {
        if (rank == 0) make("data", "0");
        barrier();
        data = mmap(NULL, 1, protection, MAP_PRIVATE, open("data", O_RDONLY), 0);
    }
    if (round_number != 15) return;
    char seen = '0';
    if (rank == 1 && has_been_told("again")) unseen(SYS_mkdir, (long)"replayed", 0777, 0), await("changed");
    if (rank == 1) seen = *data;
    barrier();
    if (rank == 0) say("waiting"), await("replayed"), pwrite(open("data", O_WRONLY), "1", 1, 0), make("changed", "");
    if (rank == 1) await("changed");
    REQUIRE(seen == '0', "replay saw the future");
}

static void late(void) { answer_late(PROT_READ); }
static void late_writable(void) { answer_late(PROT_READ | PROT_WRITE); }

/* Rank 1 sees a change in its mapping, which rank 0 then takes back. */
static void undo(int protection, int kind) {
    if (round_number > 0) return;
    if (rank == 0) make("data", "0");
    barrier();
    input = open("data", O_RDWR);
    volatile char *data = mmap(NULL, 1, protection, kind, input, 0);
    barrier();
    if (rank == 0) pwrite(input, "1", 1, 0);
    barrier();
    char seen = *data;
    barrier();
    if (rank == 0) pwrite(input, "0", 1, 0);
    barrier();
    if (rank == 1) access("data", F_OK), say("waiting"), await("go");
    REQUIRE(seen == '1', "replay saw another byte");
}

static void undone(void) { undo(PROT_READ, MAP_SHARED); }
static void undone_writable(void) { undo(PROT_READ | PROT_WRITE, MAP_PRIVATE); }

/* Rank 1 sees its mapping grow, and rank 0 then deletes the file, so that only the claims tell of it. */
static void grown(void) {
    if (round_number > 0) return;
    if (rank == 0) make("data", "0");
    barrier();
    input = open("data", O_RDWR);
    volatile char *data = mmap(NULL, 2, PROT_READ | PROT_WRITE, MAP_PRIVATE, input, 0);
    barrier();
    if (rank == 0) pwrite(input, "1", 1, 1);
    barrier();
    char seen = data[1];
    barrier();
    if (rank == 0) unlink("data");
    barrier();
    if (rank == 1) munmap((char *)data, 2), say("waiting"), await("go");
    REQUIRE(seen == '1', "replay saw another byte");
}

/* Rank 0 writes its part of a file and computes, while rank 1 goes on with its own part. */
static void apart(void) {
    if (round_number > 0) return;
    output = open("data", O_RDWR | O_CREAT, 0666);
    if (rank == 0) barrier(), pwrite(output, "a", 1, 100), await("finished");
    if (rank == 1) barrier(), pwrite(output, "b", 1, 0), say("waiting"), await("go");
    if (rank == 1) pwrite(output, "c", 1, 1), close(output), say("closed");
}

/* The job is stopped within one run of writes, and rank 1 fails within the next. */
static void resumed(void) {
    if (round_number > 0) return;
    if (rank == 1) output = creat("log", 0666), write(output, "aaa", 3), say("waiting");
    while (access("go", F_OK) != 0) usleep(1000);
    barrier();
    if (rank == 1) write(output, "b", 1), say("again"), await("more"), write(output, "bbb", 3), require_size("log", 7);
}

static void refused(void) {
    if (round_number == 0) input = open("file", O_RDWR | O_CREAT, 0666);
    REQUIRE(syscall(SYS_io_setup, 1, &(long){0}) < 0 && ioctl(input, _IOR('f', 1, long), &(long){0}) < 0, "it worked");
}

int main(int argc, char **argv) {
    static const struct {
        const char *name;
        void (*round)(void);
    } ways[] = {{"moved", moved}, {"named", named}, {"copied", copied}, {"mapped", mapped}, {"tried", tried},
                {"awaited", awaited}, {"flag", flag}, {"child", child},
                {"token", token}, {"creating", creating}, {"unsaved", unsaved}, {"pointer", pointer},
                {"nameless", nameless}, {"refused", refused},
                {"header", header}, {"undone", undone}, {"grown", grown}, {"apart", apart}, {"resumed", resumed},
                {"followed", followed}, {"private", private}, {"late", late}, {"late_writable", late_writable},
                {"undone_writable", undone_writable}, {"linked", linked}};
    start(&argc, &argv, 1, "WAY");
    int way = 0;
    while (strcmp(ways[way].name, argv[1])) way++;
    for (Length length = length_of("20+", 1); has_more(&length, round_number); round_number++) {
        ways[way].round();
        barrier();
        if (rank == 0) say("round done");
        usleep(2000);
    }
    return pass(argv[1]);
}
