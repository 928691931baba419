/* usage: appenders FILE LINES [turns]. Every rank appends its lines to one log, each in one write. With `turns`, one rank at a time. */
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, size; char line[64];
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank); MPI_Comm_size(MPI_COMM_WORLD, &size);
    int fd = rank < 3 ? open(argv[1], O_WRONLY | O_CREAT | O_APPEND, 0644) : -1;
    MPI_Barrier(MPI_COMM_WORLD);
    for (int turn = 0; turn < (argc > 3 ? 3 : 1); turn++) {
        if (rank < 3 && (argc <= 3 || turn == rank))
            for (int i = 0; i < atoi(argv[2]); i++) {
                int n = sprintf(line, "rank %d line %04d\n", rank, i);
                if (write(fd, line, n) != n) MPI_Abort(MPI_COMM_WORLD, 9);
            }
        MPI_Barrier(MPI_COMM_WORLD);
    }
    if (rank < 3 && close(fd)) MPI_Abort(MPI_COMM_WORLD, 9);
    return MPI_Finalize();
}
