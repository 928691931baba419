/* Every rank adds to two counts in each round: one under `flock`, and one under a lock on its bytes. Beside that, each has
 * a count of its own in the same page. Rank 1 holds the locks until there is a file called `go`.
 *
 * With an argument, rank 1 only reads that file before then, and rank 0 rewrites it afterwards. */
#include "testing.h"
#include <fcntl.h>
#include <sys/file.h>

static int whole, parts;

static void lock_part(short type, int place, int places) {
    struct flock range = {.l_type = type, .l_start = place * sizeof(int), .l_len = places * sizeof(int)};
    REQUIRE(fcntl(parts, F_SETLKW, &range) == 0, "a range cannot be locked");
}

static int add(int file, int place, int more) {
    int count = 0;
    REQUIRE(pread(file, &count, sizeof count, place * sizeof count) >= 0, "a count cannot be read");
    count += more;
    REQUIRE(pwrite(file, &count, sizeof count, place * sizeof count) == sizeof count, "a count cannot be written");
    return count;
}

static int add_under_flock(int more) {
    while (flock(whole, LOCK_EX | LOCK_NB)) usleep(20000);
    int count = add(whole, 0, more);
    return flock(whole, LOCK_UN), count;
}

static int add_to_part(int place, int more) {
    lock_part(F_WRLCK, place, 1);
    int count = add(parts, place, more);
    return lock_part(F_UNLCK, place, 1), count;
}

static void hold(void) {
    if (rank == 1) puts("holding"), fflush(stdout);
    while (!is_told("go")) usleep(200000);
}

int main(int argc, char **argv) {
    start(&argc, &argv, argc - 1, "[FILE]");
    if (argc > 1) {
        if (rank == 1) close(open(argv[1], O_RDONLY));
        hold();
        if (rank == 0) close(open(argv[1], O_WRONLY | O_TRUNC));
        return MPI_Finalize();
    }
    whole = open("whole", O_RDWR | O_CREAT, 0644), parts = open("parts", O_RDWR | O_CREAT, 0644);
    if (rank == 1) flock(whole, LOCK_EX), lock_part(F_WRLCK, 0, 1 + size);
    hold();
    if (rank == 1) flock(whole, LOCK_UN), lock_part(F_UNLCK, 0, 1 + size);
    int rounds = 0;
    do {
        add_under_flock(1), add_to_part(0, 1), add_to_part(1 + rank, 1);
        if (++rounds, rank == 0) printf("round %d\n", rounds), fflush(stdout);
    } while (!is_told("stop"));
    MPI_Barrier(MPI_COMM_WORLD);
    int counts[] = {add_under_flock(0), add_to_part(0, 0), size * add_to_part(1 + rank, 0)};
    for (int at = 0; at < 3; at++) REQUIRE(counts[at] == size * rounds, "count %d is %d after %d rounds", at, counts[at], rounds);
    return pass("tallies");
}
