/* Each rank reads the file `page`, and then sets its own byte there: by a store through a mapping, or by a write.
 * A second argument has it wait for the file `go` first. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

static void await_go(void) {
    puts("waiting"), fflush(stdout);
    for (int is_there = 0; !is_there; usleep(100000)) {
        int is_seen = !access("go", F_OK);
        MPI_Allreduce(&is_seen, &is_there, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
    }
}

int main(int argc, char **argv) {
    int rank, is_store = !strcmp(argv[1], "store");
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (argc > 2) await_go();
    int file = open("page", O_RDWR);
    char old, *bytes = is_store ? mmap(NULL, 2, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) : NULL;
    if (is_store ? *bytes != '.' : pread(file, &old, 1, 0) != 1) return 3;
    MPI_Barrier(MPI_COMM_WORLD);
    if (is_store) bytes[rank] = 'x';
    else if (pwrite(file, "x", 1, rank) != 1) return 3;
    MPI_Barrier(MPI_COMM_WORLD);
    return fsync(file) || MPI_Finalize();
}
