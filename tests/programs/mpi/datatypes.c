/* Derived datatypes: which elements they take, their bounds, their contents, and packing. */
#include "check.h"

#include <stddef.h>

enum { CELLS = 120 };

/* Sends `count` items out of an array in which each int is its own index, and back into an empty one. */
static void selects(MPI_Datatype datatype, int count, int extent, int length, const int *expected) {
    int array[CELLS], packed[CELLS], back[CELLS], bytes;
    MPI_Aint lower, found;
    MPI_Status status;
    for (int i = 0; i < CELLS; i++) array[i] = i, back[i] = -1;
    MPI_Type_commit(&datatype);
    MPI_Type_get_extent(datatype, &lower, &found);
    MPI_Type_size(datatype, &bytes);
    CHECK(found == extent * 4 && bytes * count == length * 4);
    MPI_Sendrecv(array, count, datatype, along(1), 0, packed, CELLS, MPI_INT, along(-1), 0, WORLD, &status);
    CHECK(count_of(&status, MPI_INT) == length && memcmp(packed, expected, length * 4) == 0);

    MPI_Request request;
    MPI_Irecv(back, count, datatype, along(-1), 1, WORLD, &request);
    MPI_Type_free(&datatype);
    MPI_Send(packed, length, MPI_INT, along(1), 1, WORLD);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int i = 0; i < length; i++) back[expected[i]] -= expected[i] + 1;
    for (int i = 0; i < CELLS; i++) CHECK(back[i] == -1);
}

#define INTS(...) ((int[]){__VA_ARGS__})
#define SELECTS(count, extent, ...) selects(type, count, extent, LENGTH(INTS(__VA_ARGS__)), INTS(__VA_ARGS__))

static void constructors(void) {
    MPI_Datatype type, column;
    MPI_Type_contiguous(2, MPI_INT, &type);
    SELECTS(2, 2, 0, 1, 2, 3);
    MPI_Type_vector(2, 2, 5, MPI_INT, &type);
    SELECTS(2, 7, 0, 1, 5, 6, 7, 8, 12, 13);
    MPI_Type_create_hvector_c(3, 1, 12, MPI_INT, &type);
    SELECTS(1, 7, 0, 3, 6);
    MPI_Type_indexed(3, INTS(2, 0, 1), INTS(4, 20, 1), MPI_INT, &type);
    SELECTS(2, 5, 4, 5, 1, 9, 10, 6);
    MPI_Type_create_hindexed(1, INTS(2), (MPI_Aint[]){8}, MPI_INT, &type);
    SELECTS(2, 2, 2, 3, 4, 5);
    MPI_Type_create_indexed_block(2, 2, INTS(6, 0), MPI_INT, &type);
    SELECTS(1, 8, 6, 7, 0, 1);
    MPI_Type_create_hindexed_block(2, 1, (MPI_Aint[]){4, 16}, MPI_INT, &type);
    SELECTS(1, 4, 1, 4);

    MPI_Type_vector(3, 1, 4, MPI_INT, &column);
    MPI_Type_create_resized(column, 0, 4, &type);
    SELECTS(2, 1, 0, 4, 8, 1, 5, 9);
    MPI_Type_dup(column, &type);
    SELECTS(1, 9, 0, 4, 8);

    MPI_Type_create_subarray(3, INTS(3, 4, 5), INTS(2, 1, 2), INTS(1, 2, 3), MPI_ORDER_C, MPI_INT, &type);
    SELECTS(2, 60, 33, 34, 53, 54, 93, 94, 113, 114);
    MPI_Type_create_subarray(2, INTS(4, 5), INTS(2, 2), INTS(1, 3), MPI_ORDER_FORTRAN, MPI_INT, &type);
    SELECTS(1, 20, 13, 14, 17, 18);
    int how[] = {MPI_DISTRIBUTE_BLOCK, MPI_DISTRIBUTE_CYCLIC}, blocks[] = {MPI_DISTRIBUTE_DFLT_DARG, 2};
    MPI_Type_create_darray(4, 3, 2, INTS(5, 7), how, blocks, INTS(2, 2), MPI_ORDER_C, MPI_INT, &type);
    SELECTS(1, 35, 23, 24, 27, 30, 31, 34);
    MPI_Type_create_darray(4, 1, 2, INTS(3, 7), how, blocks, INTS(2, 2), MPI_ORDER_FORTRAN, MPI_INT, &type);
    SELECTS(1, 21, 6, 7, 9, 10, 18, 19);
}

typedef struct {
    char kind;
    double depth[2];
    short cell;
} Float;

static void structs(void) {
    MPI_Datatype type, absolute, members[] = {MPI_CHAR, MPI_DOUBLE, MPI_SHORT}, found[3];
    MPI_Aint places[] = {0, offsetof(Float, depth), offsetof(Float, cell)}, lower, extent, addresses[3];
    MPI_Type_create_struct(3, INTS(1, 2, 1), places, members, &type);
    MPI_Type_commit(&type);
    MPI_Type_get_extent(type, &lower, &extent);
    CHECK(lower == 0 && extent == sizeof(Float));
    MPI_Type_get_true_extent(type, &lower, &extent);
    CHECK(extent == offsetof(Float, cell) + sizeof(short));

    int counts[3], combiner, numbers[4];
    MPI_Type_get_envelope(type, &counts[0], &counts[1], &counts[2], &combiner);
    CHECK(combiner == MPI_COMBINER_STRUCT && !memcmp(counts, INTS(4, 3, 3), sizeof counts));
    MPI_Type_get_contents(type, 4, 3, 3, numbers, addresses, found);
    CHECK(!memcmp(numbers, INTS(3, 1, 2, 1), sizeof numbers) && addresses[2] == places[2] && found[1] == MPI_DOUBLE);

    Float out[2] = {{'a', {1, rank}, 3}, {'b', {4, 5}, 6}}, in[2] = {{0}};
    MPI_Get_address(&in[0].kind, &addresses[0]);
    MPI_Get_address(&in[0].depth, &addresses[1]);
    MPI_Get_address(&in[0].cell, &addresses[2]);
    MPI_Type_create_struct(3, INTS(1, 2, 1), addresses, members, &absolute);
    MPI_Type_commit(&absolute);
    MPI_Status status;
    MPI_Sendrecv(out, 2, type, along(1), 0, MPI_BOTTOM, 2, absolute, along(-1), 0, WORLD, &status);
    CHECK(in[0].depth[1] == along(-1) && in[1].kind == 'b' && in[1].cell == 6);

    char packed[100];
    int position = 0, elements;
    MPI_Pack(out, 1, type, packed, sizeof packed, &position, WORLD);
    MPI_Pack("c", 1, MPI_CHAR, packed, sizeof packed, &position, WORLD);
    MPI_Sendrecv(packed, position, MPI_PACKED, along(1), 0, in, 2, type, along(-1), 0, WORLD, &status);
    MPI_Get_elements(&status, type, &elements);
    CHECK(count_of(&status, type) == MPI_UNDEFINED && elements == 5 && in[1].kind == 'c' && in[1].depth[0] == 4);
    position = 0;
    MPI_Unpack(packed, sizeof packed, &position, &in[1], 1, type, WORLD);
    CHECK(position == 19 && in[1].kind == 'a' && in[1].depth[1] == rank);
}

static void portable_packing(void) {
    unsigned char packed[12];
    int number = 0x01020304;
    double real = -2;
    MPI_Aint position = 0;
    MPI_Pack_external("external32", &number, 1, MPI_INT, packed, sizeof packed, &position);
    MPI_Pack_external("external32", &real, 1, MPI_DOUBLE, packed, sizeof packed, &position);
    CHECK(position == 12 && !memcmp(packed, "\1\2\3\4\xc0\0\0\0\0\0\0", 12));
    position = 4, real = 0;
    MPI_Unpack_external("external32", packed, sizeof packed, &position, &real, 1, MPI_DOUBLE);
    CHECK(real == -2);
}

static void larger_than_an_int(void) {
    MPI_Datatype type;
    MPI_Count large;
    int small;
    MPI_Type_contiguous_c(3L << 30, MPI_DOUBLE, &type);
    MPI_Type_size(type, &small);
    MPI_Type_size_c(type, &large);
    CHECK(small == MPI_UNDEFINED && large == 24L << 30);
    MPI_Type_free(&type);
}

static void an_empty_block_may_have_any_displacement(void) {
    MPI_Datatype type;
    MPI_Aint lower, extent;
    MPI_Type_create_hindexed(2, (int[]){0, 1}, (MPI_Aint[]){INT64_MAX, 8}, MPI_INT, &type);
    MPI_Type_get_extent(type, &lower, &extent);
    CHECK(lower == 8 && extent == 4);
}

static void names(void) {
    char name[MPI_MAX_OBJECT_NAME];
    int length;
    MPI_Datatype type;
    MPI_Type_match_size(MPI_TYPECLASS_REAL, 8, &type);
    MPI_Type_get_name(type, name, &length);
    CHECK(!strcmp(name, "MPI_REAL8") && length == 9);
    MPI_Type_create_f90_real(10, MPI_UNDEFINED, &type);
    MPI_Type_size(type, &length);
    CHECK(length == 8);
}

static MPI_Datatype struct_of(MPI_Datatype first, MPI_Datatype second, MPI_Aint distance) {
    MPI_Datatype type;
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, distance}, (MPI_Datatype[]){first, second}, &type);
    return type;
}

static int has_bounds(MPI_Datatype type, MPI_Aint lower_bound, MPI_Aint extent) {
    MPI_Aint found[2];
    MPI_Type_get_extent(type, &found[0], &found[1]);
    return found[0] == lower_bound && found[1] == extent;
}

/* The standard would take the bounds from a resized member alone. */
static void every_member_counts_for_the_bounds_of_a_struct(void) {
    MPI_Datatype position, narrow, part, empty;
    MPI_Type_create_resized(struct_of(MPI_DOUBLE, MPI_INT, 8), 0, 16, &position);
    MPI_Type_create_resized(MPI_DOUBLE, 0, 12, &narrow);
    MPI_Type_create_subarray(1, (int[]){4}, (int[]){2}, (int[]){1}, MPI_ORDER_C, MPI_INT, &part);
    MPI_Type_contiguous(0, MPI_INT, &empty);
    CHECK(has_bounds(struct_of(position, MPI_DOUBLE, 16), 0, 24));
    CHECK(has_bounds(struct_of(position, MPI_CHAR, 16), 0, 24));
    CHECK(has_bounds(struct_of(MPI_INT, part, 4), 0, 20));
    CHECK(has_bounds(struct_of(narrow, narrow, 16), 0, 28));
    CHECK(has_bounds(struct_of(MPI_INT, empty, 12), 0, 12));
    CHECK(has_bounds(struct_of(MPI_DOUBLE, MPI_UB, 4), 0, 4));
    CHECK(has_bounds(struct_of(struct_of(MPI_INT, MPI_UB, 8), MPI_INT, 8), 0, 12));
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    constructors();
    structs();
    every_member_counts_for_the_bounds_of_a_struct();
    portable_packing();
    larger_than_an_int();
    an_empty_block_may_have_any_displacement();
    names();
    return pass("datatypes");
}
