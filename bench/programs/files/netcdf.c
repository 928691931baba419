/* Rank 0 writes ten variables in each record of a netCDF file. `blocks` is classic, in blocks of 1 MiB. */
#include "record.h"
#include <netcdf.h>
#include <stdio.h>
#include <stdlib.h>

enum { VARIABLES = 10 };

int main(int argc, char **argv) {
    begin_with(argc, argv);
    int file, dimensions[2], variables[VARIABLES];
    size_t count = bytes / 4 / VARIABLES;
    float *values = malloc(4 * count);
    if (!rank) {
        size_t block = is_way("blocks") ? 1 << 20 : NC_SIZEHINT_DEFAULT;
        REQUIRE(!nc__create("history.nc", is_way("4") ? NC_NETCDF4 : NC_64BIT_OFFSET, 0, &block, &file));
        REQUIRE(!nc_def_dim(file, "time", NC_UNLIMITED, dimensions) && !nc_def_dim(file, "node", count, dimensions + 1));
        for (int i = 0; i < VARIABLES; i++)
            REQUIRE(!nc_def_var(file, (char[]){'a' + i, 0}, NC_FLOAT, 2, dimensions, variables + i));
        REQUIRE(!nc_enddef(file));
    }
    for (int record = 0; record < records; record++) {
        for (int i = 0; !rank && i < VARIABLES; i++) {
            fill(values, count, record * VARIABLES + i);
            REQUIRE(!nc_put_vara_float(file, variables[i], (size_t[]){record, 0}, (size_t[]){1, count}, values));
        }
        if (!rank) REQUIRE(!nc_sync(file));
        end_record(rank ? NULL : "history.nc");
    }
    if (!rank) REQUIRE(!nc_close(file));
    finish();
}
