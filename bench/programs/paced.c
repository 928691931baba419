/* Linked with halo.c, this gives every machine the same load whatever the size of the job.
 *
 * Left to itself a larger job runs at the pace of its slowest machine, and its squarer grid gives each machine more
 * neighbours. Here the grid has eight columns, so that a machine of eight ranks is one row, and each step ends in a
 * sleep that is much longer than the step.
 */
#include <mpi.h>
#include <unistd.h>

#ifndef SLEEP_US
#define SLEEP_US 20000
#endif

enum { COLUMNS = 8 };

int MPI_Dims_create(int ranks, int dimensions, int lengths[]) {
    lengths[dimensions - 1] = COLUMNS;
    return PMPI_Dims_create(ranks, dimensions, lengths);
}

double MPI_Wtime(void) {
    usleep(SLEEP_US);
    return PMPI_Wtime();
}
