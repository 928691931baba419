/* usage: files HOW. Writes or reads 4 MiB in one of the usual ways. Any other argument is a command to run.
 * With SYNC in the environment, a netCDF file is stored after each record. */
#include <fcntl.h>
#include <mpi.h>
#include <netcdf.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { RECORDS = 64, VALUES = 8192 };

static int write_netcdf(const char *name, int format, size_t block) {
    static double values[VALUES] = {1};
    int file, dimensions[2], variable;
    int error = nc__create(name, format, 0, &block, &file) || nc_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]) ||
                nc_def_dim(file, "x", VALUES, &dimensions[1]) || nc_def_var(file, "h", NC_DOUBLE, 2, dimensions, &variable) ||
                nc_enddef(file);
    int stored = getenv("SYNC") ? open(name, O_RDONLY) : -1;
    for (size_t record = 0; record < RECORDS; record++) {
        error = error || nc_put_vara_double(file, variable, (size_t[]){record, 0}, (size_t[]){1, VALUES}, values);
        if (stored >= 0) error = error || nc_sync(file) || fsync(stored);
    }
    return error || nc_close(file);
}

static int run(const char *how) {
    if (!strcmp(how, "netcdf-3")) return write_netcdf(how, NC_CLOBBER, NC_SIZEHINT_DEFAULT);
    if (!strcmp(how, "netcdf-3-blocks")) return write_netcdf(how, NC_CLOBBER, 1 << 20);
    if (!strcmp(how, "netcdf-4")) return write_netcdf(how, NC_NETCDF4, NC_SIZEHINT_DEFAULT);
    if (strcmp(how, "fprintf") && strcmp(how, "fgets")) return system(how);
    int writes = !strcmp(how, "fprintf");
    FILE *file = fopen("text", writes ? "w" : "r");
    char line[80];
    for (int number = 0; number < 65536; number++)
        if (writes ? fprintf(file, "%63d\n", number) != 64 : !fgets(line, sizeof line, file) || atoi(line) != number) return 1;
    return fclose(file);
}

int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    if (run(argv[1])) MPI_Abort(MPI_COMM_WORLD, 9);
    return MPI_Finalize();
}
