/* Grids and graphs, and collectives among their neighbours. */
#include "check.h"

static void grid(void) {
    int dims[2] = {0, 0}, periods[2] = {1, 0}, at[2], neighbors[4], found;
    MPI_Comm cart, row;
    MPI_Dims_create(size, 2, dims);
    CHECK(dims[0] * dims[1] == size && dims[0] >= dims[1]);
    MPI_Cart_create(WORLD, 2, dims, periods, 0, &cart);
    MPI_Topo_test(cart, &found);
    MPI_Cart_get(cart, 2, dims, periods, at);
    CHECK(found == MPI_CART && periods[0] && !periods[1] && at[0] * dims[1] + at[1] == rank);
    MPI_Cart_rank(cart, (int[]){at[0] - dims[0], at[1]}, &found);
    CHECK(found == rank);
    MPI_Cart_shift(cart, 0, 1, &neighbors[0], &neighbors[1]);
    MPI_Cart_shift(cart, 1, 1, &neighbors[2], &neighbors[3]);
    CHECK(neighbors[0] == along(-dims[1]) && neighbors[1] == along(dims[1]));
    CHECK(neighbors[2] == (at[1] ? rank - 1 : MPI_PROC_NULL));

    int out[4] = {4 * rank, 4 * rank + 1, 4 * rank + 2, 4 * rank + 3}, in[4] = {-1, -1, -1, -1};
    MPI_Neighbor_allgather(&rank, 1, MPI_INT, in, 1, MPI_INT, cart);
    for (int i = 0; i < 4; i++) CHECK(in[i] == (neighbors[i] == MPI_PROC_NULL ? -1 : neighbors[i]));
    MPI_Neighbor_alltoall(out, 1, MPI_INT, in, 1, MPI_INT, cart);
    for (int i = 0; i < 4; i++) CHECK(in[i] == (neighbors[i] == MPI_PROC_NULL ? -1 : 4 * neighbors[i] + (i ^ 1)));

    MPI_Cart_sub(cart, (int[]){0, 1}, &row);
    MPI_Cartdim_get(row, &found);
    CHECK(found == 1 && rank_in(row) == at[1] && sum_over(row, at[0]) == at[0] * dims[1]);
    MPI_Cart_sub(cart, (int[]){0, 0}, &row);
    CHECK((row == MPI_COMM_NULL) == (rank != 0));
    MPI_Cart_create(WORLD, 1, (int[]){1}, periods, 0, &cart);
    CHECK((cart == MPI_COMM_NULL) == (rank > 0));
}

/* 20 x 18 x 14 is as balanced, and would give a model other bits than MPICH does. */
static void a_tie_between_grids(void) {
    int dims[3] = {0};
    MPI_Dims_create(5040, 3, dims);
    CHECK(dims[0] == 21 && dims[1] == 16 && dims[2] == 15);
}

static void ring_known_to_all(void) {
    int *ends = ints(size), *edges = ints(2 * size), in[2], found[2];
    MPI_Comm ring, copy;
    MPI_Request request;
    for (int r = 0; r < size; r++)
        ends[r] = 2 * r + 2, edges[2 * r] = (r + size - 1) % size, edges[2 * r + 1] = (r + 1) % size;
    MPI_Graph_create(WORLD, size, ends, edges, 0, &ring);
    MPI_Comm_dup(ring, &copy);
    MPI_Graphdims_get(copy, &found[0], &found[1]);
    CHECK(found[0] == size && found[1] == 2 * size);
    MPI_Graph_neighbors(copy, rank, 2, found);
    MPI_Ineighbor_allgatherv(&rank, 1, MPI_INT, in, (int[]){1, 1}, (int[]){1, 0}, MPI_INT, copy, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    CHECK(in[1] == along(-1) && in[0] == along(1) && found[0] == in[1]);
}

static void distributed(void) {
    int in, out, weighted, source, destination, weights[2], heard, one = 1;
    MPI_Comm graph;
    /* Each rank describes an edge that is not its own. */
    MPI_Dist_graph_create(WORLD, 1, (int[]){along(1)}, &one, (int[]){along(2)}, (int[]){10 + along(1)},
                          MPI_INFO_NULL, 0, &graph);
    MPI_Dist_graph_neighbors_count(graph, &in, &out, &weighted);
    MPI_Dist_graph_neighbors(graph, 1, &source, &weights[0], 1, &destination, &weights[1]);
    CHECK(in == 1 && out == 1 && weighted && source == along(-1) && destination == along(1));
    CHECK(weights[0] == 10 + source && weights[1] == 10 + rank);

    MPI_Dist_graph_create_adjacent(WORLD, 1, &destination, MPI_UNWEIGHTED, 1, &source, MPI_UNWEIGHTED,
                                   MPI_INFO_NULL, 0, &graph);
    MPI_Dist_graph_neighbors_count(graph, &in, &out, &weighted);
    MPI_Aint start = 0;
    MPI_Datatype type = MPI_INT;
    MPI_Neighbor_alltoallw(&rank, &one, &start, &type, &heard, &one, &start, &type, graph);
    CHECK(!weighted && heard == along(1));
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    grid();
    a_tie_between_grids();
    ring_known_to_all();
    distributed();
    return pass("topologies");
}
