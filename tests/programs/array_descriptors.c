/* Calls mpi_f08 as a compiler would that the tests cannot install, with one row of a matrix to be summed into another. */
#include "testing.h"
#include <dlfcn.h>

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "intel|unknown");
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    void (*allreduce)(void *, void *, int *, int *, int *, int *, int *) = dlsym(RTLD_DEFAULT, "mpi_allreduce_f08ts_");
    int matrix[4][4], count = 4, type = MPI_INT, op = MPI_SUM, comm = MPI_COMM_WORLD, error;
    for (int n = 0; n < 16; n++) matrix[n / 4][n % 4] = n;
    /* Its flags say that it is defined and not to be freed, or nothing at all. */
    long flags = strcmp(argv[1], "intel") ? 0 : 3;
    long from[] = {(long)&matrix[0][1], sizeof(int), 0, flags, 1, 0, 4, sizeof matrix[0], 1};
    long to[] = {(long)&matrix[3][2], sizeof(int), 0, flags, 1, 0, 4, -sizeof matrix[0], 1};
    allreduce(from, to, &count, &type, &op, &comm, &error);
    for (int n = 0; n < 16 && flags; n++)
        REQUIRE(matrix[n / 4][n % 4] == (n % 4 == 2 ? size * (15 - n) : n), "element %d is %d", n, matrix[n / 4][n % 4]);
    return pass("array_descriptors");
}
