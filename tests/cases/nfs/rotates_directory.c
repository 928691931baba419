/* All ranks write restart/data by MPI-IO, twice. In between, rank 0 keeps the first as previous/data by renaming the directory, or with
 * an argument by renaming the file. */
#include <mpi.h>
#include <stdio.h>
#include <sys/stat.h>

int main(int argc, char **argv) {
    int rank;
    MPI_File file;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    for (char step = '1'; step <= '2'; step++) {
        if (rank == 0 && step == '2' && argc > 1) mkdir("previous", 0755), rename("restart/data", "previous/data");
        else if (rank == 0 && step == '2') rename("restart", "previous");
        if (rank == 0) mkdir("restart", 0755);
        MPI_Barrier(MPI_COMM_WORLD);
        MPI_File_open(MPI_COMM_WORLD, "restart/data", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
        MPI_File_write_at(file, rank, &step, 1, MPI_CHAR, MPI_STATUS_IGNORE);
        MPI_File_close(&file);
    }
    return MPI_Finalize();
}
