/* Each rank keeps sums in a shared, writable mapping, and the same in its memory. In each round it tells the next rank,
 * which reads the file. The ranks go on until there is a file called `stop`.
 *
 *   own      each has a file of its own
 *   locked   the same, and holds a lock on it
 *   parts    each has a part of one file
 *   anew     each maps a new part of its file in every round, and receives into that
 *   dying    rank 1 dies once between two stores
 *   busy     rank 1 stores for ever with no call, but its successor does not
 *   sleeping rank 1 sleeps for longer than a lease
 *   followed rank 2 reads the file of rank 1 through a mapping
 *   shared, watched, written, edited, twice, thread: what cannot be replayed */
#include "testing.h"
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/syscall.h>

enum { WORDS = 2048, BYTES = WORDS * 8 };

static const char *how;
static int is(const char *name) { return !strcmp(how, name); }

/* It bypasses the C library, so that replay gets another answer. */
static long unseen(long number, const char *path, long mode) {
    __asm__ volatile("syscall" : "+a"(number) : "D"(path), "S"(mode) : "rcx", "r11", "memory");
    return number;
}

static int file_of(int owner) {
    char name[32];
    sprintf(name, "sums.%d", is("parts") ? 0 : owner);
    return open(name, O_RDWR | O_CREAT, 0644);
}

static off_t place(int owner, long round) { return BYTES * (is("parts") ? owner : is("anew") ? round : 0); }

static uint64_t *map(int file, off_t at, int protection) {
    uint64_t *words = mmap(NULL, BYTES, protection, MAP_SHARED, file, at);
    REQUIRE(words != MAP_FAILED, "the file cannot be mapped");
    return words;
}

static void require_file(int file, off_t at, const uint64_t *expected, long round) {
    static uint64_t found[WORDS];
    REQUIRE(pread(file, found, BYTES, at) == BYTES && !memcmp(found, expected, BYTES), "a file is wrong in round %ld", round);
}

static void *nothing(void *argument) { return argument; }

int main(int argc, char **argv) {
    static uint64_t sums[WORDS], heard[WORDS];
    start(&argc, &argv, 1, "HOW");
    how = argv[1];
    int own = file_of(rank), before = file_of(along(-1));
    REQUIRE(!ftruncate(own, is("parts") ? size * BYTES : BYTES), "the file cannot be extended");
    if (is("locked")) REQUIRE(!lockf(own, F_LOCK, 0), "the file cannot be locked");
    MPI_Barrier(MPI_COMM_WORLD);
    volatile uint64_t *words = map(own, place(rank, 0), PROT_READ | PROT_WRITE);
    /* Later stores to a page that is dirty already leave the time of the file alone, which then looks old. */
    if (is("followed")) memset((void *)words, 0, BYTES), sleep(3);
    MPI_Barrier(MPI_COMM_WORLD);
    pthread_t thread;
    if (rank == 2 && is("shared")) map(before, 0, PROT_READ | PROT_WRITE);
    uint64_t *seen = rank == 2 && (is("watched") || is("followed")) ? map(before, 0, PROT_READ) : NULL;
    if (rank == 2 && is("written")) REQUIRE(pwrite(before, "", 1, 0) == 1, "the file cannot be written");
    /* No successor makes this store, so it stands for one by a process outside the job. */
    if (rank == 1 && is("edited") && !unseen(SYS_mkdir, "died", 0755)) words[0] = 1, raise(SIGKILL);
    if (rank == 1 && is("twice")) map(own, 0, PROT_READ);
    if (rank == 1 && is("thread")) pthread_create(&thread, NULL, nothing, NULL), pthread_join(thread, NULL);
    if (rank == 1 && is("sleeping")) REQUIRE(!sleep(3), "the sleep was cut short");
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && is("busy") && !unseen(SYS_mkdir, "busy", 0755))
        for (;;) words[0]++;
    Length length = length_of("20+", 1);
    for (long round = 0; has_more(&length, round); round++) {
        if (is("anew") && round > 0) {
            REQUIRE(!munmap((void *)words, BYTES) && !ftruncate(own, (round + 1) * BYTES), "the file cannot be extended");
            words = map(own, place(rank, round), PROT_READ | PROT_WRITE);
            MPI_Sendrecv(sums, BYTES, MPI_BYTE, rank, 1, (void *)words, BYTES, MPI_BYTE, rank, 1, MPI_COMM_WORLD,
                         MPI_STATUS_IGNORE);
        }
        for (int at = 0; at < WORDS; at++) {
            words[at] += mix(round, at + rank), sums[at] += mix(round, at + rank);
            int may_die = (is("dying") || is("watched")) && rank == 1 && round == 5 && at == WORDS / 2;
            if (may_die && !unseen(SYS_mkdir, "died", 0755)) raise(SIGKILL);
        }
        if (round % 3 == 0) require_file(own, place(rank, round), sums, round);
        if (round % 4 == 0) REQUIRE(!msync((void *)words, BYTES, MS_ASYNC), "the mapping cannot be synced");
        MPI_Sendrecv(sums, BYTES, MPI_BYTE, along(1), 0, heard, BYTES, MPI_BYTE, along(-1), 0, MPI_COMM_WORLD,
                     MPI_STATUS_IGNORE);
        require_file(before, place(along(-1), round), heard, round);
        REQUIRE(!seen || !memcmp(seen, heard, BYTES), "a mapping is wrong in round %ld", round);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0 && round % 10 == 9) printf("round %ld\n", round), fflush(stdout);
        usleep(2000);
    }
    return pass(how);
}
