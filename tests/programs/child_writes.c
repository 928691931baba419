/* Children of rank 0 write to a file while rank 1, which is the one to be killed, has a change to it in doubt. */
#define _GNU_SOURCE
#include "testing.h"
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

enum { DATA = 9, WATCHER = 90 };

static const char *way;
static char *inherited;

static int is(const char *name) { return !strcmp(way, name); }

static void barrier(void) { MPI_Barrier(MPI_COMM_WORLD); }

static void say(const char *line) { puts(line), fflush(stdout); }

/* Regrow does not see this call, so nothing is saved or synced. A `syscall` instruction would make the whole program suspect. */
static int exists(const char *word) { return inotify_add_watch(WATCHER, word, IN_DELETE_SELF) >= 0; }

static void await(const char *word) {
    while (!exists(word)) usleep(1000);
}

static void await_byte(char wanted) {
    for (char byte = 0; pread(DATA, &byte, 1, 0), byte != wanted;) usleep(1000);
}

static void require_contents(const char *expected) {
    char found[32] = {0};
    pread(DATA, found, sizeof found - 1, 0);
    REQUIRE(!strcmp(found, expected), "the file holds %s, and not %s", found, expected);
}

static void put(int file, const char *text, long offset) {
#ifdef BYPASSES
    register long at __asm__("r10") = offset;
    long number = SYS_pwrite64;
    __asm__ volatile("syscall" : "+a"(number) : "D"(file), "S"(text), "d"(strlen(text)), "r"(at) : "rcx", "r11", "memory");
#else
    pwrite(file, text, strlen(text), offset);
#endif
}

/* With this environment the program does not load Regrow, and is not traced either. */
static void run_unwatched(const char *command) { execle("/bin/sh", "sh", "-c", command, NULL, (char *[]){"REGROW_RANK=0", NULL}); }

/* In the child: gets ready, says so, and overwrites the 1 when it sees that. */
static void answer(int ready) {
    int file = is("opened") || is("lingering") ? open("data", O_RDWR) : DATA;
    char *mapped = is("mapping") ? mmap(NULL, 1, PROT_READ | PROT_WRITE, MAP_SHARED, DATA, 0) : NULL;
    if (is("protecting")) mapped = inherited, mprotect(mapped, 1, PROT_READ | PROT_WRITE);
    if (is("lingering")) put(file, "0", 0);
    write(ready, "", 1);
    await_byte('1');
    if (is("unwatched")) run_unwatched("printf 2 >&9");
    else if (is("by-name")) closefrom(3), run_unwatched("printf 2 1<>data");
    else if (is("interpreted")) closefrom(3), execl("./script", "script", NULL);
    else if (is("grandchild")) system("sh -c 'printf 2 >&9'");
    else if (mapped) *mapped = '2';
    else if (is("truncating")) ftruncate(file, 0), ftruncate(file, 1), put(file, "2", 1);
    else put(file, "2", 0);
    if (is("lingering") || is("mapping")) await("stop");
    _exit(0);
}

static void answered(void) {
    int ends[2];
    if (rank == 0 && is("protecting")) inherited = mmap(NULL, 1, PROT_READ, MAP_SHARED, DATA, 0);
    if (rank == 0 && is("interpreted"))
        system("echo 'int main(void) { return write(open(\"data\", 1), \"2\", 1) != 1; }' | "
               "cc -w -static -include fcntl.h -include unistd.h -o static -x c - && echo '#!./static' >script && chmod +x script");
    if (rank == 0) {
        pipe(ends);
        if (!fork()) answer(ends[1]);
        read(ends[0], &(char){0}, 1);
    }
    barrier();
    if (rank == 1) pwrite(DATA, "1", 1, 0), await("go");
    if (rank == 0) is("lingering") || is("mapping") ? await_byte('2') : (void)wait(NULL), say("waiting");
    barrier();
    require_contents(is("truncating") ? "" : "2");
}

/* Children have written the same bytes before a message, or write others, or only have the descriptor. */
static void ordered(void) {
    int ends[2];
    if (rank == 0) {
        pipe(ends);
        if (!fork()) put(DATA, "xx", 0), close(dup(DATA)), write(ends[1], "", 1), await("go"), _exit(0);
        read(ends[0], &(char){0}, 1);
        if (!fork()) run_unwatched("printf yy >&9");
        wait(NULL);
    }
    barrier();
    if (rank == 1) pwrite(DATA, "a", 1, 0), await("go"), pwrite(DATA, "b", 1, 1);
    if (rank == 0) {
        await_byte('a');
        if (!fork()) put(DATA, "c", 2), _exit(0);
        wait(NULL), system("true"), say("waiting"), wait(NULL);
    }
    barrier();
    require_contents("abc");
}

/* Rank 1 sees a child's change in its mapping, which another child takes back. */
static void hidden(int protection, int kind) {
    volatile char *data = mmap(NULL, 1, protection, kind, DATA, 0);
    char seen[2];
    for (int turn = 0; turn < 2; turn++) {
        barrier();
        if (rank == 0 && !fork()) put(DATA, turn ? "0" : "1", 0), _exit(0);
        if (rank == 0) wait(NULL);
        barrier();
        seen[turn] = *data;
    }
    if (rank == 1) access("data", F_OK), say("waiting"), await("go");
    REQUIRE(seen[0] == '1', "replay saw another byte");
}

/* From now on a write to the file waits for an answer that never comes. */
static void block_writes(void) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_write, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args)),
        BPF_JUMP(BPF_JMP | BPF_JEQ, DATA, 0, 1),
        BPF_STMT(BPF_RET, SECCOMP_RET_USER_NOTIF),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
    };
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
    REQUIRE(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &filter) >= 0, "no filter");
}

/* Rank 1 has announced an append, and is killed before it makes it. Meanwhile a child appends `line`. */
static void appended(const char *line, const char *expected) {
    fcntl(DATA, F_SETFL, O_APPEND);
    if (rank == 0) {
        await("blocked");
        if (!fork()) write(DATA, line, strlen(line)), _exit(0);
        wait(NULL), say("waiting");
    } else {
        if (!exists("blocked")) block_writes();
        write(DATA, "line", 4);
    }
    barrier();
    require_contents(expected);
}

/* Children start while the program has descriptors with numbers on both sides of Regrow's. */
static void crowded(void) {
    struct rlimit limit;
    getrlimit(RLIMIT_NOFILE, &limit), limit.rlim_cur = limit.rlim_max, setrlimit(RLIMIT_NOFILE, &limit);
    int copies[1010];
    for (int index = 0; index < 1010; index++) {
        int copy = copies[index] = dup(DATA);
        REQUIRE(copy < 1000 || (copy > 1009 && copy != 1020 && copy != 1021), "descriptor %d is Regrow's", copy);
    }
    REQUIRE(system("true") == 0 && system("true") == 0, "a child failed");
    for (int index = 0; index < 1010; index++)
        REQUIRE(pread(copies[index], &(char){0}, 1, 0) == 1, "descriptor %d is lost", copies[index]);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "WAY");
    way = argv[1];
    int watcher = inotify_init(), file = open("data", O_RDWR | O_CREAT, 0666);
    dup2(watcher, WATCHER), dup2(file, DATA);
    if (rank == 0) pwrite(DATA, "0", 1, 0);
    barrier();
    if (is("ordered")) ordered();
    else if (is("crowded")) crowded();
    else if (is("hidden")) hidden(PROT_READ | PROT_WRITE, MAP_PRIVATE);
    else if (is("followed")) hidden(PROT_READ, MAP_SHARED);
    else if (is("same-line")) appended("line", "0lineline");
    else if (is("other-line")) appended("other", "0otherline");
    else answered();
    return pass(way);
}
