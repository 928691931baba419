/* Each rank adds a dataset to an HDF5 file of its own in each record. */
#include "record.h"
#include <hdf5.h>
#include <stdlib.h>

int main(int argc, char **argv) {
    begin_with(argc, argv);
    char path[32], name[32];
    hsize_t count = bytes / 4;
    float *values = malloc(bytes);
    sprintf(path, "out.%d.h5", rank);
    hid_t file = H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, H5P_DEFAULT);
    hid_t space = H5Screate_simple(1, &count, NULL), timeless = H5Pcreate(H5P_DATASET_CREATE);
    H5Pset_obj_track_times(timeless, 0);
    for (int record = 0; record < records; record++) {
        sprintf(name, "%d", record);
        fill(values, count, record);
        hid_t set = H5Dcreate2(file, name, H5T_NATIVE_FLOAT, space, H5P_DEFAULT, timeless, H5P_DEFAULT);
        REQUIRE(H5Dwrite(set, H5T_NATIVE_FLOAT, H5S_ALL, H5S_ALL, H5P_DEFAULT, values) >= 0);
        REQUIRE(H5Dclose(set) >= 0 && H5Fflush(file, H5F_SCOPE_LOCAL) >= 0);
        end_record(path);
    }
    REQUIRE(H5Fclose(file) >= 0);
    finish();
}
