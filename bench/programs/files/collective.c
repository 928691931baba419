/* Collective MPI-IO of a field in which the ranks' pieces alternate. A way is a shape, and `-read` reads ../input.
 *
 *   tiles    rows of 100 values
 *   columns  single values
 *   mesh     from 1 to 7 values, unevenly
 *   slabs    an eighth of the rank's values */
#include "record.h"
#include <mpi.h>
#include <stdlib.h>
#include <string.h>

static MPI_Datatype mesh(int count) {
    int *lengths = malloc(count * sizeof(int)), *places = malloc(count * sizeof(int)), pieces = 0;
    for (int done = 0; done < count; done += lengths[pieces++]) {
        lengths[pieces] = 1 + rand() % 7;
        if (lengths[pieces] > count - done) lengths[pieces] = count - done;
        places[pieces] = done * ranks + rank * lengths[pieces];
    }
    MPI_Datatype type;
    MPI_Type_indexed(pieces, lengths, places, MPI_FLOAT, &type);
    return type;
}

static MPI_Datatype tile(int count, int width) {
    MPI_Datatype type;
    int whole[] = {count / width, width * ranks}, own[] = {count / width, width}, from[] = {0, width * rank};
    MPI_Type_create_subarray(2, whole, own, from, MPI_ORDER_C, MPI_FLOAT, &type);
    return type;
}

int main(int argc, char **argv) {
    begin_with(argc, argv);
    int count = bytes / sizeof(float), reads = !!strstr(argv[1], "-read");
    int width = strstr(argv[1], "tiles") ? 100 : strstr(argv[1], "slabs") ? count / 8 : 1;
    MPI_Datatype type = strstr(argv[1], "mesh") ? mesh(count) : tile(count, width);
    MPI_Type_commit(&type);
    float *values = malloc(bytes);
    MPI_File file;
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    int mode = reads ? MPI_MODE_RDONLY : MPI_MODE_CREATE | MPI_MODE_WRONLY;
    MPI_File_open(MPI_COMM_WORLD, reads ? "../input" : "field", mode, MPI_INFO_NULL, &file);
    for (int record = 0; record < records; record++) {
        MPI_File_set_view(file, record * bytes * ranks, MPI_FLOAT, type, "native", MPI_INFO_NULL);
        if (reads) MPI_File_read_all(file, values, count, MPI_FLOAT, MPI_STATUS_IGNORE), absorb(values, bytes);
        else fill(values, count, record), MPI_File_write_all(file, values, count, MPI_FLOAT, MPI_STATUS_IGNORE);
        end_record(reads ? NULL : "field");
    }
    MPI_File_close(&file), MPI_Type_free(&type);
    finish();
}
