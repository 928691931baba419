/* Each rank reads the file `page`, and then sets its own byte there: by a store through a mapping, or by a write. */
#include <fcntl.h>
#include <mpi.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, is_store = !strcmp(argv[1], "store");
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int file = open("page", O_RDWR);
    char old, *bytes = is_store ? mmap(NULL, 2, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0) : NULL;
    if (is_store ? *bytes != '.' : pread(file, &old, 1, 0) != 1) return 3;
    MPI_Barrier(MPI_COMM_WORLD);
    if (is_store) bytes[rank] = 'x';
    else if (pwrite(file, "x", 1, rank) != 1) return 3;
    MPI_Barrier(MPI_COMM_WORLD);
    return fsync(file) || MPI_Finalize();
}
