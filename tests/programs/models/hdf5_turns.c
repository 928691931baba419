/* Rank 1 has a file open through HDF5's serial driver until it is told `go`. HDF5's lock must keep rank 0 out meanwhile. */
#include "../testing.h"
#include <hdf5.h>

int main(int argc, char **argv) {
    hid_t file = 0;
    start(&argc, &argv, 0, "");
    H5Eset_auto(H5E_DEFAULT, NULL, NULL);
    if (rank == 1) file = H5Fcreate("results.h5", H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT), H5Fflush(file, H5F_SCOPE_GLOBAL);
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) puts("open"), fflush(stdout);
    while (!is_told("go")) usleep(10000);
    if (rank == 0) REQUIRE(H5Fopen("results.h5", H5F_ACC_RDWR, H5P_DEFAULT) < 0, "two ranks have the file open to write");
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 1) REQUIRE(H5Fclose(file) >= 0, "it cannot be closed");
    MPI_Barrier(MPI_COMM_WORLD);
    if (rank == 0) REQUIRE(H5Fclose(H5Fopen("results.h5", H5F_ACC_RDWR, H5P_DEFAULT)) >= 0, "it cannot be opened");
    return pass("hdf5_turns");
}
