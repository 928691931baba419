/* Reductions: their order, the predefined operations, and the program's own. */
#include "check.h"

#include <complex.h>
#include <stddef.h>

/* The map x -> scale * x + shift. Composing them is associative, but any change of order shows. */
typedef struct {
    uint64_t scale;
    char gap[12];
    uint32_t shift;
} Map;

static MPI_Datatype map_type;
static MPI_Op composing;

static Map after(Map f, Map g) { return (Map){f.scale * g.scale, "", (uint32_t)(f.scale * g.shift + f.shift)}; }

static void compose(void *left, void *right, int *count, MPI_Datatype *datatype) {
    Map *f = left, *g = right;
    CHECK(*datatype == map_type);
    for (int i = 0; i < *count; i++) {
        Map both = after(f[i], g[i]);
        g[i].scale = both.scale, g[i].shift = both.shift;
    }
}

static Map map_of(int r, int i) { return (Map){mix(r, i) | 1, "", (uint32_t)mix(i, r)}; }

/* `maps` are items `first` onwards of the reduction over the first `ranks` ranks. */
static int are_composed(const Map *maps, int first, int count, int ranks) {
    for (int i = 0; i < count; i++) {
        Map expected = {1, "", 0};
        for (int r = 0; r < ranks; r++) expected = after(expected, map_of(r, first + i));
        if (maps[i].scale != expected.scale || maps[i].shift != expected.shift) return 0;
    }
    return 1;
}

static void in_rank_order(int each) {
    int count = each * size, *counts = ints(size), first = 0;
    Map *own = calloc(count + 1, sizeof *own), *result = calloc(count + 1, sizeof *result);
    for (int i = 0; i < count; i++) own[i] = map_of(rank, i);

    MPI_Allreduce(own, result, count, map_type, composing, WORLD);
    CHECK(are_composed(result, 0, count, size));
    for (int root = 0; root < size; root += 1 + root / 2) {
        memcpy(result, own, count * sizeof *own);
        MPI_Reduce(rank == root ? MPI_IN_PLACE : own, result, count, map_type, composing, root, WORLD);
        CHECK(rank != root || are_composed(result, 0, count, size));
    }
    MPI_Scan(own, result, count, map_type, composing, WORLD);
    CHECK(are_composed(result, 0, count, rank + 1));
    MPI_Exscan(own, result, count, map_type, composing, WORLD);
    CHECK(rank == 0 || are_composed(result, 0, count, rank));
    MPI_Reduce_scatter_block(own, result, each, map_type, composing, WORLD);
    CHECK(are_composed(result, rank * each, each, size));
    for (int r = 0; r < size; r++) counts[r] = r % 3 == 1 ? 0 : each, first += r < rank ? counts[r] : 0;
    MPI_Reduce_scatter(own, result, counts, map_type, composing, WORLD);
    CHECK(are_composed(result, first, counts[rank], size));
    free(own), free(result), free(counts);
}

static double term(int r, int i) { return (double)(int)mix(r, i) / (1 + mix(i, r) % 100000); }

static void the_bits_depend_on_neither_count_nor_root(void) {
    enum { COUNT = 5000 };
    static double own[COUNT], all[COUNT], at_root[COUNT];
    for (int i = 0; i < COUNT; i++) own[i] = term(rank, i);
    MPI_Allreduce(own, all, COUNT, MPI_DOUBLE, MPI_SUM, WORLD);
    for (int root = 0; root < size; root++) {
        int count = root % 2 ? COUNT : 100;
        MPI_Reduce(own, at_root, count, MPI_DOUBLE, MPI_SUM, root, WORLD);
        CHECK(rank != root || memcmp(all, at_root, count * sizeof *all) == 0);
    }
    MPI_Allreduce(MPI_IN_PLACE, own, 100, MPI_DOUBLE, MPI_SUM, WORLD);
    CHECK(memcmp(all, own, 100 * sizeof *all) == 0);
}

/* The sum of item `i` over a balanced tree of `seats` seats from `first` on, of which the first `shared` hold two ranks. */
static double tree(int first, int seats, int shared, int i) {
    if (seats > 1) return tree(first, seats / 2, shared, i) + tree(first + seats / 2, seats / 2, shared, i);
    return first < shared ? term(2 * first, i) + term(2 * first + 1, i) : term(first + shared, i);
}

/* The counts are such that each algorithm is used. */
static void the_bits_do_not_depend_on_the_placement(int color, int key) {
    static double own[20000], all[20000];
    MPI_Comm comm;
    int member, members, seats = 1;
    MPI_Comm_split(WORLD, color, key, &comm);
    MPI_Comm_rank(comm, &member), MPI_Comm_size(comm, &members);
    while (2 * seats <= members) seats *= 2;
    for (int count = 2; count <= 20000; count *= 10) {
        for (int i = 0; i < count; i++) own[i] = term(member, i);
        MPI_Allreduce(own, all, count, MPI_DOUBLE, MPI_SUM, comm);
        for (int i = 0; i < count; i++) CHECK(all[i] == tree(0, seats, members - seats, i));
    }
    MPI_Comm_free(&comm);
}

/* Reduces `value`, an expression of the rank `r`, and compares with folding by `fold`, of `a` and `b`. */
#define REDUCES(type, datatype, op, value, fold)                                                   \
    do {                                                                                           \
        int r = rank;                                                                              \
        type own = value, result, a = (r = 0, value);                                              \
        for (r = 1; r < size; r++) {                                                               \
            type b = value;                                                                        \
            a = fold;                                                                              \
        }                                                                                          \
        MPI_Allreduce(&own, &result, 1, datatype, op, WORLD);                                      \
        CHECK(result == a);                                                                        \
    } while (0)

#define LOCATES(type, datatype)                                                                    \
    do {                                                                                           \
        struct { type value; int index; } own[2] = {{rank / 2, rank}, {-(rank / 2), rank}}, best[2]; \
        MPI_Allreduce(own, best, 2, datatype, MPI_MAXLOC, WORLD);                                  \
        CHECK(best[0].index == (size - 1) / 2 * 2 && best[1].value == 0 && best[1].index == 0);    \
        MPI_Allreduce(own, best, 2, datatype, MPI_MINLOC, WORLD);                                  \
        CHECK(best[0].index == 0 && best[1].value == -((size - 1) / 2));                           \
    } while (0)

static void predefined(void) {
    REDUCES(unsigned char, MPI_UNSIGNED_CHAR, MPI_SUM, 200 + r, a + b);
    REDUCES(short, MPI_SHORT, MPI_MIN, 2 - r, a < b ? a : b);
    REDUCES(long, MPI_LONG, MPI_MAX, (long)mix(r, 1), a > b ? a : b);
    REDUCES(uint64_t, MPI_UINT64_T, MPI_PROD, mix(r, 2) | 1, a * b);
    REDUCES(unsigned, MPI_UNSIGNED, MPI_BXOR, mix(r, 3), a ^ b);
    REDUCES(unsigned char, MPI_BYTE, MPI_BOR, 1 << r % 7, a | b);
    REDUCES(int, MPI_INT, MPI_BAND, ~(1 << r % 9), a & b);
    REDUCES(int, MPI_INT, MPI_LAND, r != 2, a && b);
    REDUCES(int, MPI_INT, MPI_LXOR, r % 3 == 0, a != b);
    REDUCES(_Bool, MPI_C_BOOL, MPI_LOR, r == 1, a || b);
    REDUCES(float, MPI_FLOAT, MPI_MAX, r % 5 - 0.5f, a > b ? a : b);
    REDUCES(double, MPI_DOUBLE, MPI_PROD, r % 2 ? -0.5 : 4, a * b);
    REDUCES(long double, MPI_LONG_DOUBLE, MPI_SUM, r ? 1 : 0x1p60L, a + b);
    REDUCES(long double, MPI_LONG_DOUBLE, MPI_MIN, -0.25L * r, a < b ? a : b);
    REDUCES(double complex, MPI_C_DOUBLE_COMPLEX, MPI_PROD, r % 2 ? I : 1 + I, a * b);
    REDUCES(float complex, MPI_C_FLOAT_COMPLEX, MPI_SUM, r + 2 * I, a + b);
    LOCATES(short, MPI_SHORT_INT);
    LOCATES(int, MPI_2INT);
    LOCATES(long, MPI_LONG_INT);
    LOCATES(float, MPI_FLOAT_INT);
    LOCATES(double, MPI_DOUBLE_INT);
    LOCATES(long double, MPI_LONG_DOUBLE_INT);
}

/* Its items are pairs of a value and a rank, but the program counts doubles. */
static void keep_larger(void *in, void *inout, int *count, MPI_Datatype *type) {
    double *left = in, *right = inout;
    for (int i = 0; i + 1 < *count; i += 2)
        if (left[i] > right[i]) right[i] = left[i], right[i + 1] = left[i + 1];
}

static int are_largest(const double *pairs, int first, int count) {
    for (int i = 0; i < count; i++)
        if (pairs[2 * i] != size - 1 || ((int)pairs[2 * i + 1] + first + i) % size != size - 1) return 0;
    return 1;
}

static void an_operation_of_the_program_gets_whole_operands(int share) {
    int count = share * size + 1, *counts = ints(size);
    double *own = calloc(2 * count, sizeof(double)), *largest = calloc(2 * count, sizeof(double));
    MPI_Op op;
    MPI_Op_create(keep_larger, 1, &op);
    for (int i = 0; i < count; i++) own[2 * i] = (rank + i) % size, own[2 * i + 1] = rank;
    MPI_Reduce(own, largest, 2 * count, MPI_DOUBLE, op, size - 1, WORLD);
    CHECK(rank != size - 1 || are_largest(largest, 0, count));
    for (int member = 0; member < size; member++) counts[member] = 2 * (share + (member == size - 1));
    MPI_Reduce_scatter(own, largest, counts, MPI_DOUBLE, op, WORLD);
    CHECK(are_largest(largest, rank * share, counts[rank] / 2));
    MPI_Allreduce(MPI_IN_PLACE, own, 2 * count, MPI_DOUBLE, op, WORLD);
    CHECK(are_largest(own, 0, count));
    MPI_Op_free(&op);
    free(own), free(largest), free(counts);
}

static void add_ints(void *in, void *inout, int *count, MPI_Datatype *type) {
    int bytes;
    MPI_Type_size(*type, &bytes);
    for (int i = 0; i < *count * bytes / 4; i++) ((int *)inout)[i] += ((int *)in)[i];
}

static int note_deletion(MPI_Datatype type, int key, void *deletions, void *unused) {
    ++*(int *)deletions;
    return MPI_SUCCESS;
}

static void a_datatype_may_be_freed_while_a_reduction_uses_it(void) {
    int own[4] = {1, 2, 3, 4}, sums[4], key, deletions = 0;
    MPI_Datatype four, other;
    MPI_Request request;
    MPI_Op op;
    MPI_Op_create(add_ints, 1, &op);
    MPI_Type_contiguous(4, MPI_INT, &four);
    MPI_Type_commit(&four);
    MPI_Type_create_keyval(MPI_TYPE_NULL_COPY_FN, note_deletion, &key, NULL);
    MPI_Type_set_attr(four, key, &deletions);
    MPI_Iallreduce(own, sums, 1, four, op, WORLD, &request);
    MPI_Type_free(&four);
    MPI_Type_contiguous(2, MPI_INT, &other);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    for (int i = 0; i < 4; i++) CHECK(sums[i] == own[i] * size);
    CHECK(deletions == 1);
    MPI_Type_free(&other);
    MPI_Op_free(&op);
}

/* Every item has the same operands, so every item must get the same bits. Each rank's NaNs are its own. */
static void the_bits_of_a_nan_do_not_depend_on_its_place(MPI_Datatype type, int is_single, int parts, MPI_Op op) {
    enum { COUNT = 1003 };
    static unsigned char own[COUNT * 16], all[COUNT * 16], alone[16];
    int width = is_single ? 4 : 8, item = parts * width;
    for (int i = 0; i < COUNT * parts; i++) {
        uint64_t sign = (rank + i % parts) % 2, payload = 2 * rank + i % parts;
        uint64_t nan = is_single ? sign << 31 | 0x7fc00000 | payload : sign << 63 | 0x7ff8000000000000 | payload;
        memcpy(own + i * width, &nan, width);
    }
    MPI_Allreduce(own, alone, 1, type, op, WORLD);
    MPI_Allreduce(own, all, COUNT, type, op, WORLD);
    for (int i = 0; i < COUNT; i++) CHECK(!memcmp(all + i * item, alone, item));
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    MPI_Type_create_struct(2, (int[]){1, 1}, (MPI_Aint[]){0, offsetof(Map, shift)},
                           (MPI_Datatype[]){MPI_UINT64_T, MPI_UINT32_T}, &map_type);
    MPI_Type_commit(&map_type);
    MPI_Op_create(compose, 0, &composing);

    Map left = map_of(0, 0), right = map_of(1, 0);
    MPI_Reduce_local(&left, &right, 1, map_type, composing);
    CHECK(are_composed(&right, 0, 1, 2));
    in_rank_order(0);
    in_rank_order(3);
    in_rank_order(701);
    for (int i = 0; i < 8 && is_regrow(); i++) {
        MPI_Datatype types[] = {MPI_DOUBLE, MPI_FLOAT, MPI_C_DOUBLE_COMPLEX, MPI_C_FLOAT_COMPLEX};
        the_bits_of_a_nan_do_not_depend_on_its_place(types[i % 4], i % 2, 1 + i % 4 / 2, i < 4 ? MPI_SUM : MPI_PROD);
    }
    if (is_regrow()) {
        the_bits_depend_on_neither_count_nor_root();
        the_bits_do_not_depend_on_the_placement(0, rank);
        the_bits_do_not_depend_on_the_placement(rank % 3 == 0, -rank);
        the_bits_do_not_depend_on_the_placement(0, rank % 2);
    }
    predefined();
    a_datatype_may_be_freed_while_a_reduction_uses_it();
    an_operation_of_the_program_gets_whole_operands(50);
    an_operation_of_the_program_gets_whole_operands(5000);
    MPI_Op_free(&composing);
    return pass("reductions");
}
