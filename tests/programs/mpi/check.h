/* What the programs that check MPI's calls share. Each passes under MPICH too, at any number of ranks. */
#include "../testing.h"

/* MPICH declares statuses as arrays, so gcc takes MPI_STATUSES_IGNORE for one that is too short. */
#pragma GCC diagnostic ignored "-Wstringop-overflow"

#define WORLD MPI_COMM_WORLD
#define CHECK(condition) REQUIRE(condition, "%s:%d: %s", __FILE__, __LINE__, #condition)
#define LENGTH(array) ((int)(sizeof(array) / sizeof *(array)))

/* `call` must fail with an error of this class. The handler has to be MPI_ERRORS_RETURN. */
#define FAILS(class, call)                                                                         \
    do {                                                                                           \
        int found;                                                                                 \
        MPI_Error_class(call, &found);                                                             \
        REQUIRE(found == class, "%s:%d: %s gave class %d", __FILE__, __LINE__, #call, found);      \
    } while (0)

/* For what Regrow promises beyond the standard. */
static inline int is_regrow(void) {
    char version[MPI_MAX_LIBRARY_VERSION_STRING];
    int length;
    MPI_Get_library_version(version, &length);
    return strncmp(version, "Regrow", 6) == 0;
}

static inline int count_of(const MPI_Status *status, MPI_Datatype datatype) {
    int count;
    MPI_Get_count(status, datatype, &count);
    return count;
}

static inline int rank_in(MPI_Comm comm) {
    int value;
    MPI_Comm_rank(comm, &value);
    return value;
}

static inline int size_of(MPI_Comm comm) {
    int value;
    MPI_Comm_size(comm, &value);
    return value;
}

static inline int sum_over(MPI_Comm comm, int value) {
    int sum;
    MPI_Allreduce(&value, &sum, 1, MPI_INT, MPI_SUM, comm);
    return sum;
}

static inline int *ints(int count) { return (int *)calloc(count + 1, sizeof(int)); }
