/* Collective writes and reads through random views, with random hints. Every rank works out what the whole file
 * must hold, holes and all. Each round is seeded by its number. */
#include "testing.h"

enum { MOST_CELLS = 3000, WIDEST_CELL = 1000, FURTHEST_START = 5000 };

static unsigned char expected[MOST_CELLS * WIDEST_CELL + FURTHEST_START], whole[sizeof expected];
static unsigned char bytes[2 * sizeof expected];
static long file_size;
static uint64_t state;

static int draw(int choices) { return ((state = mix(state, 1)) >> 20) % choices; }

/* The file is a row of cells from `start` on. Each has one owner, or none. */
typedef struct {
    int start, width, cells, owners[MOST_CELLS];
} Deal;

static Deal deal(void) {
    Deal it = {draw(FURTHEST_START), (int[]){1, 4, 8, 52, WIDEST_CELL}[draw(5)], 1 + draw(MOST_CELLS)};
    int is_regular = draw(2), tile = 1 + draw(40), owners = 1 + draw(size), has_holes = draw(2);
    for (int cell = 0; cell < it.cells; cell++) it.owners[cell] = is_regular ? cell / tile % owners : draw(owners);
    for (int holes = has_holes ? draw(12) : 0; holes--;)
        for (int cell = draw(it.cells), left = draw(2) ? 1 : draw(400); left-- && cell < it.cells;) it.owners[cell++] = -1;
    return it;
}

static void hint(MPI_Info hints, const char *key, int value) {
    char text[16];
    sprintf(text, "%d", value);
    if (draw(2)) MPI_Info_set(hints, key, text);
}

/* Returns how many bytes this rank has. */
static int set_view(MPI_File file, const Deal *it) {
    int places[MOST_CELLS], count = 0;
    for (int cell = 0; cell < it->cells; cell++)
        if (it->owners[cell] == rank) places[count++] = cell * it->width;
    int is_strided = count > 1;
    for (int at = 2; at < count; at++) is_strided &= places[at] - places[at - 1] == places[1] - places[0];
    MPI_Datatype type;
    if (is_strided) MPI_Type_vector(count, it->width, places[1] - places[0], MPI_BYTE, &type);
    else MPI_Type_create_indexed_block(count, it->width, places, MPI_BYTE, &type);
    MPI_Type_commit(&type);
    MPI_Info hints;
    MPI_Info_create(&hints);
    hint(hints, "cb_nodes", 1 + draw(size + 1));
    hint(hints, "cb_buffer_size", 1 + it->cells * it->width / (1 + draw(9)));
    hint(hints, "striping_unit", 1 + draw(700));
    MPI_File_set_view(file, it->start + (is_strided ? places[0] : 0), MPI_BYTE, type, "native", hints);
    MPI_Info_free(&hints), MPI_Type_free(&type);
    return count * it->width;
}

/* Every `step`th byte of memory. */
static MPI_Datatype spaced(int step) {
    MPI_Datatype type;
    MPI_Type_create_resized(MPI_BYTE, 0, step, &type);
    MPI_Type_commit(&type);
    return type;
}

static void write_some(MPI_File file, int step, MPI_Datatype type) {
    Deal it = deal();
    int count = set_view(file, &it), done = 0;
    for (long at = it.start; at < it.start + it.cells * it.width; at++) {
        int owner = it.owners[(at - it.start) / it.width];
        if (owner >= 0) expected[at] = mix(state, at) >> 24, file_size = at < file_size ? file_size : at + 1;
        if (owner == rank) bytes[step * done++] = expected[at];
    }
    MPI_File_write_all(file, bytes, count, type, MPI_STATUS_IGNORE);
}

/* It may reach beyond the end of the file. */
static void read_some(MPI_File file, int step, MPI_Datatype type) {
    Deal it = deal();
    int count = set_view(file, &it), done = 0;
    MPI_Status status;
    memset(bytes, 0, step * count);
    MPI_File_read_at_all(file, 0, bytes, count, type, &status);
    for (long at = it.start; at < it.start + it.cells * it.width && at < file_size; at++)
        if (it.owners[(at - it.start) / it.width] == rank)
            REQUIRE(bytes[step * done++] == expected[at], "byte %ld was read wrongly", at);
    MPI_Get_count(&status, type, &count);
    REQUIRE(count == done, "%d bytes were counted, and the file has %d", count, done);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "ROUNDS");
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    MPI_Datatype types[] = {spaced(1), spaced(2)};
    Length length = length_of(argv[1], 1);
    for (long round = 0; has_more(&length, round); round++) {
        MPI_File file;
        state = round;
        MPI_File_open(MPI_COMM_WORLD, "cells", MPI_MODE_CREATE | MPI_MODE_RDWR, MPI_INFO_NULL, &file);
        if (!draw(4)) MPI_File_set_size(file, 0), memset(expected, 0, file_size), file_size = 0;
        int step = 1 + (draw(2) + rank) % 2;
        write_some(file, step, types[step - 1]);
        read_some(file, step, types[step - 1]);
        MPI_File_close(&file);
        if (rank != 0) continue;
        FILE *plain = fopen("cells", "r");
        long found = fread(whole, 1, sizeof whole, plain);
        fclose(plain);
        REQUIRE(found == file_size && !memcmp(whole, expected, found), "the file is wrong in round %ld", round);
        printf("round %ld\n", round), fflush(stdout);
    }
    return pass("random views");
}
