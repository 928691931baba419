/* Holds files open while its job is stopped and copied. It goes on until it finds a file called `stop`.
 *
 *   own       each rank adds a line to its own log in each round
 *   shared    rank 0 lengthens a file that all have open, all the time, and the others write to it once a round
 *   mapped    rank 0 writes the round to a file that all have mapped, and all map an input that nobody changes
 *   locked    like `own`, with a lock of `flock` on the log of rank 1, and one of `lockf` on that of rank 2
 *   rotated   like `own`, but once there is a file called `rotate`, rank 0 gives each log's name to a copy of it
 *   replaced  in each round all open a file, and read it once rank 0 has replaced it with another of its size
 *   held      the same once, but rank 0 keeps the others waiting until there is a file called `replace`
 */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>
#include <sys/stat.h>

static volatile long *map(const char *path) {
    int file = open(path, O_RDONLY);
    void *address = mmap(NULL, sizeof(long), PROT_READ, MAP_SHARED, file, 0);
    close(file);
    return address;
}

static void store(const char *path, long value) {
    int file = open(path, O_WRONLY | O_CREAT, 0644);
    if (pwrite(file, &value, sizeof value, 0) != sizeof value) abort();
    close(file);
}

int main(int argc, char **argv) {
    int rank, ranks, stops = 0, is_rotated = 0;
    long round = 0, filled = 0;
    char path[64], other[64];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    int is_shared = !strcmp(argv[1], "shared"), is_mapped = !strcmp(argv[1], "mapped");
    if (rank == 0) mkdir("out", 0755), store("out/state", 0), store("out/input", 7);
    MPI_Barrier(MPI_COMM_WORLD);
    volatile long *state = is_mapped ? map("out/state") : NULL, *input = is_mapped ? map("out/input") : NULL;
    sprintf(path, "out/log%d", rank);
    int log = open(path, O_WRONLY | O_CREAT, 0644);
    int table = is_shared ? open("out/table", O_WRONLY | O_CREAT, 0644) : -1;
    if (!strcmp(argv[1], "locked") && rank > 0 && (rank == 1 ? flock(log, LOCK_EX) : lockf(log, F_LOCK, 0))) abort();

    if (!strcmp(argv[1], "held")) {
        long value;
        int old = open("out/state", O_RDONLY);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 0) {
            for (store("out/next", 1); access("replace", F_OK);) usleep(5000);
            if (rename("out/next", "out/state")) abort();
        }
        MPI_Barrier(MPI_COMM_WORLD);
        if (read(old, &value, sizeof value) != sizeof value || value != 0) MPI_Abort(MPI_COMM_WORLD, 4);
    }

    for (; !stops; round++) {
        if (rank == 0 && is_mapped) store("out/state", round);
        if (rank == 0 && !is_rotated && !strcmp(argv[1], "rotated") && access("rotate", F_OK) == 0) {
            for (int each = 1; each < ranks; each++) {
                struct stat status;
                sprintf(path, "out/log%d", each), sprintf(other, "out/rotated%d", each);
                if (stat(path, &status) || rename(path, other) || close(creat(path, 0644)) || truncate(path, status.st_size)) abort();
            }
            is_rotated = 1;
        }
        if (rank == 0 && is_shared) {
            /* The others are captured in the barrier meanwhile. This rank is not, while it waits for a command. */
            sprintf(other, "sleep 0.2; truncate -s %ld out/table", filled += 4096);
            if (system(other)) abort();
        }
        if (!strcmp(argv[1], "replaced")) {
            long value;
            int old = rank == 0 ? -1 : open("out/state", O_RDONLY);
            MPI_Barrier(MPI_COMM_WORLD);
            if (rank == 0) store("out/next", round + 1);
            if (rank == 0 && system("sleep 0.5; touch out/next; mv out/next out/state")) abort();
            MPI_Barrier(MPI_COMM_WORLD);
            if (rank && (read(old, &value, sizeof value) != sizeof value || value != round)) MPI_Abort(MPI_COMM_WORLD, 4);
            if (rank) close(old);
        }
        MPI_Barrier(MPI_COMM_WORLD);
        if (is_mapped && (*state != round || *input != 7)) MPI_Abort(MPI_COMM_WORLD, 3);
        if (is_shared && pwrite(table, "x", 1, round * ranks + rank) != 1) abort();
        dprintf(log, "%ld\n", round);
        usleep(5000);
        stops = rank == 0 && access("stop", F_OK) == 0;
        MPI_Allreduce(MPI_IN_PLACE, &stops, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
    if (rank == 0) printf("RESULT after %ld\n", round);
    return MPI_Finalize();
}
