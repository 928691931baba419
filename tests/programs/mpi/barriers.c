/* Calls that are barriers under MPICH, though MPI does not say so. One rank is late, and makes a file before the call. */
#include "check.h"

enum { SPLIT, SPLIT_TYPE, DUP, CREATE, CREATE_GROUP, CART, GRAPH, SET_INFO, CALLS };

int main(int argc, char **argv) {
    int none = 0;
    MPI_Comm made;
    MPI_Group group;
    MPI_File file;
    MPI_Info info;
    start(&argc, &argv, 0, "");
    MPI_Comm_group(WORLD, &group);
    MPI_Info_create(&info);
    MPI_File_open(WORLD, "barriers", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, info, &file);
    for (int turn = 0; turn < 2 * CALLS; turn++) {
        int call = turn / 2, late = turn % 2 * (size - 1);
        char name[32];
        sprintf(name, "barrier.%d", turn);
        MPI_Barrier(WORLD);
        if (rank == late) usleep(50000), fclose(fopen(name, "w"));
        if (call == SPLIT) MPI_Comm_split(WORLD, 0, 0, &made);
        if (call == SPLIT_TYPE) MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, info, &made);
        if (call == DUP) MPI_Comm_dup(WORLD, &made);
        if (call == CREATE) MPI_Comm_create(WORLD, group, &made);
        if (call == CREATE_GROUP) MPI_Comm_create_group(WORLD, group, 0, &made);
        if (call == CART) MPI_Cart_create(WORLD, 1, &size, &none, 0, &made);
        if (call == GRAPH) MPI_Dist_graph_create_adjacent(WORLD, 0, &none, &none, 0, &none, &none, info, 0, &made);
        if (call == SET_INFO) MPI_File_set_info(file, info);
        REQUIRE(access(name, F_OK) == 0, "call %d returned before rank %d had made it", call, late);
    }
    MPI_File_close(&file);
    return pass("barriers");
}
