/* MPI-IO: modes, sizes, views, pointers, and every way to read and write. */
#include "check.h"

#include <sys/stat.h>

#define NAME "mpi-io.dat"
#define FRESH (MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE)
#define OK(call) CHECK((call) == MPI_SUCCESS)

static MPI_File open_with(int mode) {
    MPI_File file;
    OK(MPI_File_open(WORLD, NAME, mode, MPI_INFO_NULL, &file));
    return file;
}

static void close_everywhere(MPI_File file) {
    OK(MPI_File_close(&file));
    CHECK(file == MPI_FILE_NULL);
    MPI_Barrier(WORLD);
}

static void make_visible(MPI_File file) {
    OK(MPI_File_sync(file));
    MPI_Barrier(WORLD);
    OK(MPI_File_sync(file));
}

static MPI_Offset ask(int (*call)(MPI_File, MPI_Offset *), MPI_File file) {
    MPI_Offset answer;
    OK(call(file, &answer));
    return answer;
}

static void view(MPI_File file, MPI_Offset start, MPI_Datatype filetype) {
    OK(MPI_File_set_view(file, start, MPI_INT, filetype, "native", MPI_INFO_NULL));
}

/* From `start` on, the file must hold 0, 1, 2 and so on, `count` of them, and then end. */
static void expect_counting(MPI_File file, MPI_Offset start, int count) {
    int *found = ints(count + 1);
    MPI_Status status;
    make_visible(file);
    view(file, start, MPI_INT);
    OK(MPI_File_read_at(file, 0, found, count + 1, MPI_INT, &status));
    CHECK(count_of(&status, MPI_INT) == count);
    for (int i = 0; i < count; i++) CHECK(found[i] == i);
    free(found);
    MPI_Barrier(WORLD);
}

static void modes_and_errors(void) {
    MPI_File file;
    int value = 0, mode;
    FAILS(MPI_ERR_NO_SUCH_FILE, MPI_File_open(WORLD, NAME, MPI_MODE_RDONLY, MPI_INFO_NULL, &file));
    FAILS(MPI_ERR_AMODE, MPI_File_open(WORLD, NAME, MPI_MODE_RDONLY | MPI_MODE_CREATE, MPI_INFO_NULL, &file));
    FAILS(MPI_ERR_NO_SUCH_FILE, MPI_File_delete(NAME, MPI_INFO_NULL));
    MPI_Barrier(WORLD);

    int exclusive = MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_WRONLY;
    file = open_with(exclusive);
    OK(MPI_File_get_amode(file, &mode));
    CHECK(mode == exclusive);
    FAILS(MPI_ERR_ACCESS, MPI_File_read(file, &value, 1, MPI_INT, MPI_STATUS_IGNORE));
    OK(MPI_File_set_size(file, 100));
    OK(MPI_File_set_size(file, 40));
    close_everywhere(file);
    FAILS(MPI_ERR_FILE_EXISTS, MPI_File_open(WORLD, NAME, exclusive, MPI_INFO_NULL, &file));

    file = open_with(MPI_MODE_RDONLY);
    FAILS(MPI_ERR_READ_ONLY, MPI_File_write(file, &value, 1, MPI_INT, MPI_STATUS_IGNORE));
    FAILS(MPI_ERR_ARG, MPI_File_seek(file, -1, MPI_SEEK_SET));
    FAILS(MPI_ERR_UNSUPPORTED_DATAREP, MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "ebcdic", MPI_INFO_NULL));
    close_everywhere(file);

    file = open_with(MPI_MODE_RDWR | MPI_MODE_APPEND | MPI_MODE_DELETE_ON_CLOSE);
    CHECK(ask(MPI_File_get_position, file) == 40 && ask(MPI_File_get_position_shared, file) == 40);
    OK(MPI_File_preallocate(file, 10));
    CHECK(ask(MPI_File_get_size, file) == 40);
    OK(MPI_File_preallocate(file, 64));
    CHECK(ask(MPI_File_get_size, file) == 64);
    close_everywhere(file);
    CHECK(access(NAME, F_OK) != 0);
    MPI_Barrier(WORLD);
}

/* The ranks deal the file's integers round, and write theirs with each of the calls in turn. */
static void interleaved(void) {
    enum { WAYS = 10, START = 12 };
    MPI_File file = open_with(FRESH);
    MPI_Datatype dealt, elementary, filetype;
    MPI_Request request;
    MPI_Status status;
    MPI_Type_create_resized(MPI_INT, 0, size * sizeof(int), &dealt);
    MPI_Type_commit(&dealt);
    view(file, START + rank * sizeof(int), dealt);
    MPI_Type_free(&dealt);

    int own[WAYS][2], back[WAYS][2];
    for (int i = 0; i < 2 * WAYS; i++) own[i / 2][i % 2] = i * size + rank;
#define DONE(call) (status = (MPI_Status){0}, ({ OK(call); CHECK(count_of(&status, MPI_INT) == 2); }))
#define WAITED(call) DONE((call) ?: MPI_Wait(&request, &status))
#define EVERY_WAY(verb, data)                                                                      \
    DONE(MPI_File_##verb(file, data[0], 2, MPI_INT, &status));                                     \
    DONE(MPI_File_##verb##_all(file, data[1], 2, MPI_INT, &status));                               \
    WAITED(MPI_File_i##verb(file, data[2], 2, MPI_INT, &request));                                 \
    WAITED(MPI_File_i##verb##_all(file, data[3], 2, MPI_INT, &request));                           \
    OK(MPI_File_##verb##_all_begin(file, data[4], 2, MPI_INT));                                    \
    DONE(MPI_File_##verb##_all_end(file, data[4], &status));                                       \
    DONE(MPI_File_##verb##_at(file, 10, data[5], 2, MPI_INT, &status));                            \
    DONE(MPI_File_##verb##_at_all(file, 12, data[6], 2, MPI_INT, &status));                        \
    WAITED(MPI_File_i##verb##_at(file, 14, data[7], 2, MPI_INT, &request));                        \
    WAITED(MPI_File_i##verb##_at_all(file, 16, data[8], 2, MPI_INT, &request));                    \
    OK(MPI_File_##verb##_at_all_begin(file, 18, data[9], 2, MPI_INT));                             \
    DONE(MPI_File_##verb##_at_all_end(file, data[9], &status));                                    \
    CHECK(ask(MPI_File_get_position, file) == 10)
    EVERY_WAY(write, own);
    make_visible(file);
    OK(MPI_File_seek(file, -10, MPI_SEEK_CUR));
    EVERY_WAY(read, back);
    CHECK(memcmp(own, back, sizeof own) == 0);

    MPI_Offset byte;
    char representation[MPI_MAX_DATAREP_STRING];
    OK(MPI_File_seek(file, 0, MPI_SEEK_END));
    CHECK(ask(MPI_File_get_position, file) == 2 * WAYS);
    OK(MPI_File_get_byte_offset(file, 3, &byte));
    CHECK(byte == START + (3 * size + rank) * (int)sizeof(int));
    OK(MPI_File_get_view(file, &byte, &elementary, &filetype, representation));
    CHECK(byte == START + rank * (int)sizeof(int) && elementary == MPI_INT && !strcmp(representation, "native"));
    MPI_Type_free(&filetype);
    expect_counting(file, START, 2 * WAYS * size);
    close_everywhere(file);
}

/* What a model does: each rank writes the inside of its array, without the halo, into a global one. */
static void blocks_of_an_array(void) {
    enum { DEPTH = 3, ROWS = 4, COLUMNS = 5 };
    int field[DEPTH][ROWS + 2][COLUMNS + 2], back[DEPTH][ROWS + 2][COLUMNS + 2];
    memset(field, -1, sizeof field);
    memset(back, -1, sizeof back);
    for (int i = 0; i < DEPTH * ROWS * COLUMNS; i++) {
        int line = i / COLUMNS;
        field[line / ROWS][1 + line % ROWS][1 + i % COLUMNS] = (line * size + rank) * COLUMNS + i % COLUMNS;
    }
    int inside[] = {DEPTH, ROWS, COLUMNS}, local[] = {DEPTH, ROWS + 2, COLUMNS + 2}, corner[] = {0, 1, 1};
    int global[] = {DEPTH, ROWS, COLUMNS * size}, place[] = {0, 0, COLUMNS * rank};
    MPI_Datatype in_memory, in_file;
    MPI_Type_create_subarray(3, local, inside, corner, MPI_ORDER_C, MPI_INT, &in_memory);
    MPI_Type_create_subarray(3, global, inside, place, MPI_ORDER_C, MPI_INT, &in_file);
    MPI_Type_commit(&in_memory);
    MPI_Type_commit(&in_file);

    MPI_File file = open_with(FRESH);
    view(file, 0, in_file);
    OK(MPI_File_write_all(file, field, 1, in_memory, MPI_STATUS_IGNORE));
    make_visible(file);
    OK(MPI_File_read_at_all(file, 0, back, 1, in_memory, MPI_STATUS_IGNORE));
    CHECK(memcmp(field, back, sizeof field) == 0);
    expect_counting(file, 0, DEPTH * ROWS * COLUMNS * size);
    close_everywhere(file);
}

static void shared_pointer(void) {
    int total = size * (size - 1) / 2, *own = ints(rank), *back = ints(rank);
    for (int i = 0; i < rank; i++) own[i] = rank * (rank - 1) / 2 + i;
    MPI_File file = open_with(FRESH);
    view(file, 0, MPI_INT);
    OK(MPI_File_write_ordered(file, own, rank, MPI_INT, MPI_STATUS_IGNORE));
    expect_counting(file, 0, total);
    OK(MPI_File_seek_shared(file, -total, MPI_SEEK_END));
    OK(MPI_File_read_ordered_begin(file, back, rank, MPI_INT));
    OK(MPI_File_read_ordered_end(file, back, MPI_STATUS_IGNORE));
    MPI_Barrier(WORLD);
    CHECK(memcmp(own, back, rank * sizeof(int)) == 0 && ask(MPI_File_get_position_shared, file) == total);

    /* Ranks that move the pointer by themselves, in turn, between collective calls that move it on and back. */
    for (int round = 0; round < 2; round++) {
        OK(MPI_File_seek_shared(file, total, MPI_SEEK_SET));
        for (int turn = 0, value = total + rank; turn < size; turn++) {
            MPI_Barrier(WORLD);
            if (turn == rank) OK(MPI_File_write_shared(file, &value, 1, MPI_INT, MPI_STATUS_IGNORE));
            MPI_Barrier(WORLD);
            CHECK(ask(MPI_File_get_position_shared, file) == total + turn + 1);
        }
        MPI_Barrier(WORLD);
        OK(MPI_File_write_ordered(file, &(int){total + size + rank}, 1, MPI_INT, MPI_STATUS_IGNORE));
        make_visible(file);
    }
    OK(MPI_File_seek_shared(file, -size, MPI_SEEK_CUR));
    int value, sum;
    OK(MPI_File_read_shared(file, &value, 1, MPI_INT, MPI_STATUS_IGNORE));
    MPI_Allreduce(&value, &sum, 1, MPI_INT, MPI_SUM, WORLD);
    CHECK(sum == size * (total + size) + total);
    expect_counting(file, 0, total + 2 * size);
    close_everywhere(file);
}

/* All ranks write the same scattered integers at once, and none may ever see a mixture. */
static void atomic_mode(void) {
    enum { COUNT = 200 };
    int values[COUNT], is_atomic;
    MPI_Datatype scattered;
    MPI_Type_create_resized(MPI_INT, 0, 2 * sizeof(int), &scattered);
    MPI_Type_commit(&scattered);
    MPI_File file = open_with(FRESH);
    view(file, 0, scattered);
    OK(MPI_File_set_atomicity(file, 1));
    OK(MPI_File_get_atomicity(file, &is_atomic));
    CHECK(is_atomic);
    for (int round = 0; round < 3; round++) {
        for (int i = 0; i < COUNT; i++) values[i] = rank;
        OK(MPI_File_write_at(file, 0, values, COUNT, MPI_INT, MPI_STATUS_IGNORE));
        OK(MPI_File_read_at(file, 0, values, COUNT, MPI_INT, MPI_STATUS_IGNORE));
        for (int i = 0; i < COUNT; i++) CHECK(values[i] == values[0]);
    }
    close_everywhere(file);
}

static void big_endian(void) {
    int value = 0x01020304, back;
    unsigned char bytes[4];
    MPI_File file = open_with(FRESH);
    OK(MPI_File_set_view(file, 0, MPI_INT, MPI_INT, "external32", MPI_INFO_NULL));
    OK(MPI_File_write_at(file, rank, &value, 1, MPI_INT, MPI_STATUS_IGNORE));
    OK(MPI_File_read_at(file, rank, &back, 1, MPI_INT, MPI_STATUS_IGNORE));
    OK(MPI_File_set_view(file, 0, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL));
    OK(MPI_File_read_at(file, 4 * rank, bytes, 4, MPI_BYTE, MPI_STATUS_IGNORE));
    CHECK(back == value && memcmp(bytes, "\1\2\3\4", 4) == 0);
    close_everywhere(file);
}

static void a_view_must_rise(void) {
    MPI_Datatype falling, overlapping;
    MPI_File file = open_with(FRESH);
    MPI_Type_indexed(2, (int[]){1, 1}, (int[]){3, 0}, MPI_INT, &falling);
    MPI_Type_indexed(2, (int[]){3, 1}, (int[]){0, 1}, MPI_INT, &overlapping);
    MPI_Type_commit(&falling);
    MPI_Type_commit(&overlapping);
    FAILS(MPI_ERR_IO, MPI_File_set_view(file, 0, MPI_INT, falling, "native", MPI_INFO_NULL));
    FAILS(MPI_ERR_IO, MPI_File_set_view(file, 0, MPI_INT, overlapping, "native", MPI_INFO_NULL));
    close_everywhere(file);
}

static void writes_to(const char *name, const char *path) {
    MPI_File file;
    CHECK(MPI_File_open(WORLD, name, MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file) == MPI_SUCCESS);
    CHECK(MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE) == MPI_SUCCESS);
    MPI_File_close(&file);
    if (rank == 0) CHECK(access(path, F_OK) == 0 && MPI_File_delete(name, MPI_INFO_NULL) == MPI_SUCCESS && access(path, F_OK) != 0);
}

static void names_are_bytes_after_a_prefix_of_either_case(void) {
    if (rank == 0) CHECK(mkdir("c\xf4te", 0700) == 0);
    MPI_Barrier(WORLD);
    writes_to("c\xf4te/mar\xe9" "e", "c\xf4te/mar\xe9" "e");
    writes_to("ufs:ebb", "ebb");
    writes_to("UFS:flood", "flood");
    if (rank == 0) CHECK(rmdir("c\xf4te") == 0);
}

/* Regrow makes such a file before it opens it. */
static void a_striped_file_is_created_only_once(void) {
    MPI_File file, second;
    MPI_Info hints;
    MPI_Info_create(&hints);
    MPI_Info_set(hints, "striping_factor", "4");
    FAILS(MPI_ERR_NO_SUCH_FILE, MPI_File_open(WORLD, NAME, MPI_MODE_RDWR, hints, &file));
    OK(MPI_File_open(WORLD, NAME, FRESH | MPI_MODE_EXCL, hints, &file));
    FAILS(MPI_ERR_FILE_EXISTS, MPI_File_open(WORLD, NAME, FRESH | MPI_MODE_EXCL, hints, &second));
    OK(MPI_File_set_size(file, 8));
    close_everywhere(file);
    MPI_Info_free(&hints);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    modes_and_errors();
    interleaved();
    blocks_of_an_array();
    shared_pointer();
    atomic_mode();
    big_endian();
    a_view_must_rise();
    names_are_bytes_after_a_prefix_of_either_case();
    a_striped_file_is_created_only_once();
    return pass("files");
}
