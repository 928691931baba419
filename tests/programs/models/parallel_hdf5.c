/* Writes a time series through parallel HDF5 as netCDF-4 does, and then reads all of it back. */
#include "../testing.h"

#include <hdf5.h>

#define OK(call) ({ hid_t result = (call); REQUIRE(result >= 0, "%s failed", #call); result; })
#define NAME "series.h5"

enum { ROWS = 12, COLUMNS = 10 };
/* Chunks straddle the ranks' blocks, so neighbours write into the same one. */
static const hsize_t CHUNK[] = {1, 5, 7};
static const char *const DATASETS[] = {"collective", "independent", "compressed"};

static hid_t access_list, transfer_lists[3];

static double value_at(int step, int row, int column) { return step * 1e6 + row * 1e3 + column; }

static void create(void) {
    hsize_t extent[] = {0, ROWS, COLUMNS * size}, most[] = {H5S_UNLIMITED, ROWS, COLUMNS * size};
    hid_t file = OK(H5Fcreate(NAME, H5F_ACC_TRUNC, H5P_DEFAULT, access_list));
    hid_t space = OK(H5Screate_simple(3, extent, most)), layout = OK(H5Pcreate(H5P_DATASET_CREATE));
    OK(H5Pset_chunk(layout, 3, CHUNK));
    for (int which = 0; which < 3; which++) {
        if (which == 2) OK(H5Pset_deflate(layout, 1));
        OK(H5Dclose(OK(H5Dcreate2(file, DATASETS[which], H5T_NATIVE_DOUBLE, space, H5P_DEFAULT, layout, H5P_DEFAULT))));
    }
    OK(H5Pclose(layout));
    OK(H5Sclose(space));
    OK(H5Fclose(file));
}

/* Writes the block of rank `owner` at `step`, or checks it. */
static void visit(hid_t file, int which, int step, int owner, int is_writing) {
    double block[ROWS][COLUMNS], found[ROWS][COLUMNS];
    for (int row = 0; row < ROWS; row++)
        for (int column = 0; column < COLUMNS; column++)
            block[row][column] = value_at(step, row, owner * COLUMNS + column);

    hsize_t extent[] = {step + 1, ROWS, COLUMNS * size};
    hsize_t corner[] = {step, 0, owner * COLUMNS}, count[] = {1, ROWS, COLUMNS};
    hid_t dataset = OK(H5Dopen2(file, DATASETS[which], H5P_DEFAULT));
    if (is_writing) OK(H5Dset_extent(dataset, extent));
    hid_t in_file = OK(H5Dget_space(dataset)), in_memory = OK(H5Screate_simple(3, count, NULL));
    OK(H5Sselect_hyperslab(in_file, H5S_SELECT_SET, corner, NULL, count, NULL));
    if (is_writing) {
        OK(H5Dwrite(dataset, H5T_NATIVE_DOUBLE, in_memory, in_file, transfer_lists[which], block));
    } else {
        OK(H5Dread(dataset, H5T_NATIVE_DOUBLE, in_memory, in_file, transfer_lists[which], found));
        REQUIRE(memcmp(block, found, sizeof block) == 0, "%s is wrong at step %d", DATASETS[which], step);
    }
    OK(H5Sclose(in_memory));
    OK(H5Sclose(in_file));
    OK(H5Dclose(dataset));
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "STEPS");
    Length length = length_of(argv[1], 1);
    access_list = OK(H5Pcreate(H5P_FILE_ACCESS));
    OK(H5Pset_fapl_mpio(access_list, MPI_COMM_WORLD, MPI_INFO_NULL));
    transfer_lists[0] = transfer_lists[2] = OK(H5Pcreate(H5P_DATASET_XFER));
    transfer_lists[1] = H5P_DEFAULT;
    OK(H5Pset_dxpl_mpio(transfer_lists[0], H5FD_MPIO_COLLECTIVE));

    create();
    for (int step = 0; has_more(&length, step); step++) {
        hid_t file = OK(H5Fopen(NAME, H5F_ACC_RDWR, access_list));
        for (int which = 0; which < 3; which++) visit(file, which, step, rank, 1);
        OK(H5Fclose(file));
        report_progress(step + 1, length.least);
    }
    hid_t file = OK(H5Fopen(NAME, H5F_ACC_RDONLY, access_list));
    for (int step = 0; step < length.last; step++)
        for (int which = 0; which < 3; which++) visit(file, which, step, along(1), 0);
    OK(H5Fclose(file));
    return pass("parallel HDF5");
}
