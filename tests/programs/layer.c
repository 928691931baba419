/* A layer that gives each pair of ranks a world of its own, as a driver of ensembles does. With STUBS, a library for serial runs. */
#include <mpi.h>

#if defined STUBS
int MPI_Comm_size(MPI_Comm comm, int *size) { return *size = 1, 0; }
#elif defined BY_NEXT
#include <dlfcn.h>
int MPI_Comm_size(MPI_Comm comm, int *size) {
    int (*next)(MPI_Comm, int *) = dlsym(RTLD_NEXT, "MPI_Comm_size");
    int code = next(comm, size);
    return *size /= 2, code;
}
#else
static MPI_Comm pair;

int MPI_Init(int *argc, char ***argv) {
    int rank;
    PMPI_Init(argc, argv);
    PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
    return PMPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &pair);
}

int MPI_Comm_size(MPI_Comm comm, int *size) { return PMPI_Comm_size(comm == MPI_COMM_WORLD ? pair : comm, size); }
#endif
