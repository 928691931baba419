/* Where the file pointer is after a read that meets the end of the file. */
#include "check.h"

static MPI_Offset pointer_after_reading_six(MPI_File file, MPI_Datatype filetype) {
    int items[6];
    MPI_Offset pointer;
    MPI_File_set_view(file, 0, MPI_INT, filetype, "native", MPI_INFO_NULL);
    MPI_File_read(file, items, 6, MPI_INT, MPI_STATUS_IGNORE);
    MPI_File_get_position(file, &pointer);
    return pointer;
}

int main(int argc, char **argv) {
    MPI_File file;
    MPI_Datatype gaps;
    start(&argc, &argv, 0, "");
    MPI_File_open(WORLD, "short", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
    MPI_File_set_size(file, 4 * sizeof(int));
    MPI_Type_vector(3, 1, 2, MPI_INT, &gaps);
    MPI_Type_commit(&gaps);
    CHECK(pointer_after_reading_six(file, MPI_INT) == 4);
    CHECK(pointer_after_reading_six(file, gaps) == 6);
    MPI_File_close(&file);
    return pass("short_reads");
}
