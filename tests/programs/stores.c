/* Rank 0 stores through a shared mapping of `box`, and rank 1 adds up what it sees there, in an order that barriers decide.
 * The page is dirty before rank 1 maps it, so the later stores leave the time of the file alone.
 *
 *   followed  rank 1 has a small, read-only mapping
 *   large     it has one of 16 MiB
 *   private   it has a private, writable one
 *   busy      like `large`, and rank 0 keeps storing elsewhere in the page while rank 1 maps it
 *   idle      like `large`, and nothing is stored after rank 1 has mapped it
 *   outside   it only reads a large mapping once, when there is a file called `go`
 *   glimpse   it reads a small one when there is a file called `again`, by when the file looks old
 *   mailbox   instead, rank 1 takes a word that a process outside the job has put in its writable mapping, and clears it */
#include "testing.h"
#include <fcntl.h>
#include <sys/mman.h>

enum { SMALL = 4096, LARGE = 16 << 20 };

static const char *how;
static int is(const char *name) { return !strcmp(how, name); }

static volatile char *map(int file, size_t len, int protection, int flags) {
    char *bytes = mmap(NULL, len, protection, flags, file, 0);
    REQUIRE(bytes != MAP_FAILED, "the file cannot be mapped");
    return bytes;
}

static void await_stop(void) {
    if (rank == 0) puts("awaiting stop"), fflush(stdout);
    while (!is_told("stop")) usleep(2000);
}

static int take_from_mailbox(int file) {
    volatile char *box = rank == 1 ? map(file, SMALL, PROT_READ | PROT_WRITE, MAP_SHARED) : NULL;
    if (rank == 1) MPI_Sendrecv(NULL, 0, MPI_BYTE, 0, 0, NULL, 0, MPI_BYTE, 0, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    if (rank == 1) return __atomic_exchange_n(box, 0, __ATOMIC_SEQ_CST);
    MPI_Recv(NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    for (puts("awaiting go"), fflush(stdout); access("go", F_OK);) usleep(2000);
    return MPI_Send(NULL, 0, MPI_BYTE, 1, 0, MPI_COMM_WORLD);
}

static int watch_stores(int file) {
    volatile char *box = NULL;
    int sum = 0;
    if (rank == 0) *(box = map(file, SMALL, PROT_READ | PROT_WRITE, MAP_SHARED)) = 1;
    /* The time of the file then looks old. */
    if (is("followed")) sleep(3);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1 && is("private")) box = map(file, SMALL, PROT_READ | PROT_WRITE, MAP_PRIVATE);
    else if (rank == 1) box = map(file, is("followed") ? SMALL : LARGE, PROT_READ, MAP_SHARED);
    if (is("busy")) {
        MPI_Request mapped;
        MPI_Ibarrier(MPI_COMM_WORLD, &mapped);
        for (int is_mapped = 0; !is_mapped; MPI_Test(&mapped, &is_mapped, MPI_STATUS_IGNORE))
            if (rank == 0) box[8]++;
    }
    MPI_Barrier(MPI_COMM_WORLD);
    /* The last is the same as the first. */
    for (int round = 1; round <= 6; round++) {
        if (rank == 0 && !is("idle")) *box = round % 6 + 1;
        MPI_Barrier(MPI_COMM_WORLD);
        sum += *box;
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return sum;
}

static int glimpse(int file) {
    volatile char *box = map(file, SMALL, PROT_READ, MAP_SHARED);
    sleep(4);
    for (int look = 0; look < 3; look++) MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("awaiting again"), fflush(stdout);
    while (!is_told("again")) usleep(2000);
    return *box;
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "HOW");
    how = argv[1];
    int is_outsiders = is("outside") || is("glimpse");
    while (is_outsiders && !is_told("box")) usleep(2000);
    int file = open("box", O_RDWR | O_CREAT, 0644);
    if (rank == 0 && !is_outsiders) REQUIRE(!ftruncate(file, LARGE), "the file cannot be extended");
    MPI_Barrier(MPI_COMM_WORLD);
    if (is_outsiders && rank == 0) puts("awaiting go"), fflush(stdout);
    while (is_outsiders && !is_told("go")) usleep(2000);
    int sum = is("outside")   ? *map(file, LARGE, PROT_READ, MAP_SHARED)
              : is("glimpse") ? glimpse(file)
              : is("mailbox") ? take_from_mailbox(file)
                              : watch_stores(file);
    /* Rank 0's line must mean that rank 1 has read. */
    if (is("outside")) MPI_Barrier(MPI_COMM_WORLD);
    await_stop();
    if (rank == 1) printf("sum %d\n", sum);
    return MPI_Finalize();
}
