/* A layer that gives each pair of ranks a world of its own, as a driver of ensembles does. With STUBS, a library for serial runs. */
#include <mpi.h>

#if defined STUBS
int MPI_Comm_size(MPI_Comm comm, int *size) { return *size = 1, 0; }
#elif defined REGIONS
#include <stdarg.h>
#include <stdio.h>
int MPI_Pcontrol(const int level, ...) {
    va_list more;
    va_start(more, level);
    for (int i = 0; i < level; i++) printf("%d ", va_arg(more, int));
    return PMPI_Pcontrol(level);
}
#elif defined BY_NEXT
#include <dlfcn.h>
#ifdef NAMES_PMPI
int MPI_Comm_rank(MPI_Comm comm, int *rank) { return PMPI_Comm_rank(comm, rank); }
#endif
int MPI_Comm_size(MPI_Comm comm, int *size) {
    int (*next)(MPI_Comm, int *) = dlsym(RTLD_NEXT, "MPI_Comm_size");
    int code = next(comm, size);
    return *size /= 2, code;
}
#elif defined BY_HANDLE
#include <dlfcn.h>
static int (*next)(MPI_Comm, int *);
__attribute__((constructor)) static void find(void) { next = dlsym(dlopen("libmpich.so.12", RTLD_LAZY), "MPI_Comm_size"); }
int MPI_Comm_size(MPI_Comm comm, int *size) {
    int code = next(comm, size);
    return *size /= 2, code;
}
#elif defined BOTH_NAMES
#include <dlfcn.h>
int PMPI_Init(int *argc, char ***argv) { return ((int (*)(int *, char ***))dlsym(RTLD_NEXT, "PMPI_Init"))(argc, argv); }
int PMPI_Comm_size(MPI_Comm comm, int *size) {
    int code = ((int (*)(MPI_Comm, int *))dlsym(RTLD_NEXT, "PMPI_Comm_size"))(comm, size);
    return *size /= 2, code;
}
int MPI_Comm_size(MPI_Comm comm, int *size) { return PMPI_Comm_size(comm, size); }
#else
static MPI_Comm pair;

int MPI_Init(int *argc, char ***argv) {
    int rank;
    PMPI_Init(argc, argv);
    PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
    return PMPI_Comm_split(MPI_COMM_WORLD, rank / 2, rank, &pair);
}

int MPI_Comm_size(MPI_Comm comm, int *size) { return PMPI_Comm_size(comm == MPI_COMM_WORLD ? pair : comm, size); }

#ifdef FORTRAN_TOO
void pmpi_comm_size_(int *comm, int *size, int *error);
void mpi_init_(int *error) { *error = MPI_Init(0, 0); }
void mpi_comm_size_(int *comm, int *size, int *error) { pmpi_comm_size_(*comm == MPI_COMM_WORLD ? &pair : comm, size, error); }
#endif
#endif
