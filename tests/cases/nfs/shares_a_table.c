/* In each step rank 0 writes a number to a file, and after a barrier rank 1 reads it through a read-only mapping. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int argc, char **argv) {
    int rank, fd = -1, step = 0, wrong = 0;
    volatile int *table = NULL;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    setlinebuf(stdout);
    if (rank == 0) pwrite(fd = open("table", O_RDWR | O_CREAT, 0644), &step, sizeof step, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) table = mmap(NULL, 4096, PROT_READ, MAP_SHARED, open("table", O_RDONLY), 0);
    for (int is_last = 0; !is_last; step++) {
        if (rank == 0) pwrite(fd, &step, sizeof step, 0);
        MPI_Barrier(MPI_COMM_WORLD);
        if (rank == 1) {
            int found = *table;
            wrong += found != step;
            printf("step %d found %d\n", step, found);
            is_last = !access("stop", F_OK);
            sleep(1);
        }
        MPI_Bcast(&is_last, 1, MPI_INT, 1, MPI_COMM_WORLD);
    }
    if (rank == 1) printf("wrong %d\n", wrong);
    MPI_Finalize();
}
