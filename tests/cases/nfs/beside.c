/* Rank 0 counts in the first 8 bytes of a file, through a shared mapping. Meanwhile rank 1 writes 200 other bytes, one at a time.
 * With an argument, rank 0 does not count. */
#include <fcntl.h>
#include <mpi.h>
#include <sys/mman.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, done = 0;
    MPI_Request end;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    int file = open("table", O_RDWR);
    volatile long *count = rank ? 0 : mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    for (int i = 0; rank && i < 200; i++)
        if (pwrite(file, "x", 1, 100 + i) != 1) MPI_Abort(MPI_COMM_WORLD, 9);
    for (MPI_Ibarrier(MPI_COMM_WORLD, &end); !done; MPI_Test(&end, &done, MPI_STATUS_IGNORE))
        for (int i = 0; !rank && argc == 1 && i < 1000000; i++) ++*count;
    if (!rank) msync((void *)count, 4096, MS_SYNC), munmap((void *)count, 4096);
    close(file);
    return MPI_Finalize();
}
