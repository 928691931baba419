/* Prints the lower bound and the extent of some unusual datatypes. */
#include "testing.h"

static void show(const char *name, MPI_Datatype type) {
    MPI_Aint lower, extent;
    MPI_Type_get_extent(type, &lower, &extent);
    printf("%s %ld %ld\n", name, (long)lower, (long)extent);
    MPI_Type_free(&type);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    MPI_Datatype type;
    MPI_Type_vector(3, 0, 2, MPI_INT, &type);
    show("vector", type);
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 5}, (MPI_Datatype[]){MPI_INT, MPI_UNSIGNED}, &type);
    show("struct", type);
    MPI_Type_create_indexed_block(2, 0, (int[]){2, 5}, MPI_INT, &type);
    show("indexed", type);
    MPI_Datatype duplicate;
    MPI_Type_dup(MPI_FLOAT, &duplicate);
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, 5}, (MPI_Datatype[]){duplicate, MPI_REAL}, &type);
    show("duplicate", type);
    MPI_Type_create_struct(2, (int[]){1, 0}, (MPI_Aint[]){0, 9}, (MPI_Datatype[]){MPI_INT, MPI_UB}, &type);
    show("marker", type);
    return MPI_Finalize();
}
