/* MPI-IO's promises of consistency, between ranks whose bytes share pages. Each round makes all of its files anew, and
 * each rank reads a file before others change it, so that a client of a file server has something stale to show.
 * It leaves `cells.ROUND`, in which every line should be whole, for a look from the server's side. */
#include "testing.h"

enum { PIECE = 1000, MOST_RANKS = 16, CELL = 8, CELLS = 12, TURNS = 3 };
static unsigned char own[PIECE], all[MOST_RANKS * TURNS * PIECE];
static long round_number;

static MPI_File open_on(MPI_Comm comm, const char *name, int mode) {
    MPI_File file;
    MPI_File_open(comm, name, mode, MPI_INFO_NULL, &file);
    return file;
}

static MPI_File create(const char *name) {
    if (rank == 0 && round_number > 0) MPI_File_delete(name, MPI_INFO_NULL);
    MPI_Barrier(MPI_COMM_WORLD);
    /* The others' machines now believe that there is no such file. */
    if (rank > 0) access(name, F_OK);
    MPI_Barrier(MPI_COMM_WORLD);
    return open_on(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_EXCL | MPI_MODE_RDWR);
}

static uint64_t seed(int writer, int pass) { return mix(mix(round_number + 1, writer), pass); }

static void write_own(MPI_File file, int pass) {
    fill(own, PIECE, seed(rank, pass));
    MPI_File_write_at(file, rank * PIECE, own, PIECE, MPI_BYTE, MPI_STATUS_IGNORE);
}

static int read_all(MPI_File file) {
    MPI_Status status;
    int len;
    MPI_File_read_at(file, 0, all, sizeof all, MPI_BYTE, &status);
    MPI_Get_count(&status, MPI_BYTE, &len);
    return len;
}

static void require_pieces(MPI_File file, int pass, const char *when) {
    int len = read_all(file);
    REQUIRE(len == size * PIECE, "%s: %d bytes were read", when, len);
    for (int writer = 0; writer < size; writer++)
        REQUIRE(is_filled(all + writer * PIECE, PIECE, seed(writer, pass)), "%s: rank %d's bytes are wrong", when, writer);
}

static void require_size(MPI_File file, MPI_Offset expected, const char *when) {
    MPI_Offset found;
    MPI_File_get_size(file, &found);
    REQUIRE(found == expected, "%s: the size is %lld, not %lld", when, (long long)found, (long long)expected);
}

static void sync_barrier_sync(MPI_File file) {
    MPI_File_sync(file);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_File_sync(file);
}

static void through_syncs_and_sizes(void) {
    MPI_File file = create("synced");
    for (int pass = 0; pass < 2; pass++) {
        write_own(file, pass);
        sync_barrier_sync(file);
        require_size(file, size * PIECE, "after a sync");
        require_pieces(file, pass, "after a sync");
        sync_barrier_sync(file);
    }
    MPI_File_set_size(file, 10);
    sync_barrier_sync(file);
    require_size(file, 10, "once it is cut");
    REQUIRE(read_all(file) == 10, "bytes were read beyond the new end");
    MPI_File_close(&file);
}

static void through_separate_opens(void) {
    MPI_File file = create("reopened");
    MPI_File_close(&file);
    for (int pass = 0; pass < 2; pass++) {
        MPI_Barrier(MPI_COMM_WORLD);
        file = open_on(MPI_COMM_SELF, "reopened", MPI_MODE_RDWR);
        write_own(file, pass);
        MPI_File_close(&file);
        MPI_Barrier(MPI_COMM_WORLD);
        file = open_on(MPI_COMM_SELF, "reopened", MPI_MODE_RDONLY);
        require_pieces(file, pass, "after a close");
        MPI_File_close(&file);
    }
}

/* All write the same bytes, across the end of a page. A reader must find one writer's. */
static void in_atomic_mode(void) {
    MPI_File file = create("atomic");
    MPI_File_set_atomicity(file, 1);
    write_own(file, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    require_pieces(file, 0, "in atomic mode");
    MPI_Barrier(MPI_COMM_WORLD);
    memset(all, 'a' + rank, 6 * PIECE);
    MPI_File_write_at(file, 0, all, 6 * PIECE, MPI_BYTE, MPI_STATUS_IGNORE);
    read_all(file);
    REQUIRE(all[0] >= 'a' && !memcmp(all, all + 1, 6 * PIECE - 1), "atomic writes were mixed");
    MPI_File_close(&file);
}

static void at_the_shared_pointer(void) {
    MPI_File file = create("shared");
    int pieces[256] = {0};
    memset(own, 'a' + rank, PIECE);
    for (int turn = 1; turn < TURNS; turn++) MPI_File_write_shared(file, own, PIECE, MPI_BYTE, MPI_STATUS_IGNORE);
    MPI_File_write_ordered(file, own, PIECE, MPI_BYTE, MPI_STATUS_IGNORE);
    sync_barrier_sync(file);
    REQUIRE(read_all(file) == size * TURNS * PIECE, "the shared pointer gave a place twice");
    for (unsigned char *piece = all; piece < all + size * TURNS * PIECE; piece += PIECE)
        pieces[*piece] += !memcmp(piece, piece + 1, PIECE - 1);
    for (int writer = 0; writer < size; writer++)
        REQUIRE(pieces['a' + writer] == TURNS, "rank %d has %d whole pieces", writer, pieces['a' + writer]);
    MPI_File_close(&file);
}

static void view_cells_of(MPI_File file, int owner) {
    MPI_Datatype cell, every;
    MPI_Type_contiguous(CELL, MPI_BYTE, &cell);
    MPI_Type_create_resized(cell, 0, size * CELL, &every);
    MPI_Type_commit(&every);
    MPI_File_set_view(file, owner * CELL, MPI_BYTE, every, "native", MPI_INFO_NULL);
    MPI_Type_free(&cell);
    MPI_Type_free(&every);
}

static void number_cells(char *cells, int owner) {
    for (int n = 0; n < CELLS; n++) sprintf(cells + n * CELL, "%07d\n", n * size + owner + 1);
}

/* The file counts from 1, and the ranks take its lines in turn. Each then reads its neighbour's, and beyond the end. */
static void in_interleaved_views(void) {
    char name[32], cells[2 * CELLS * CELL], expected[sizeof cells];
    MPI_Status status;
    int len;
    sprintf(name, "cells.%ld", round_number);
    MPI_File file = open_on(MPI_COMM_WORLD, name, MPI_MODE_CREATE | MPI_MODE_RDWR);
    view_cells_of(file, rank);
    number_cells(cells, rank);
    MPI_File_write_all(file, cells, CELLS * CELL, MPI_BYTE, MPI_STATUS_IGNORE);
    sync_barrier_sync(file);
    view_cells_of(file, along(1));
    number_cells(expected, along(1));
    MPI_File_read(file, cells, sizeof cells, MPI_BYTE, &status);
    MPI_Get_count(&status, MPI_BYTE, &len);
    REQUIRE(len == CELLS * CELL && !memcmp(cells, expected, len), "the neighbour's %d bytes of cells are wrong", len);
    MPI_File_close(&file);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 1, "ROUNDS");
    REQUIRE(size <= MOST_RANKS, "too many ranks");
    MPI_File_set_errhandler(MPI_FILE_NULL, MPI_ERRORS_ARE_FATAL);
    for (Length length = length_of(argv[1], 1); has_more(&length, round_number); round_number++) {
        through_syncs_and_sizes();
        through_separate_opens();
        in_atomic_mode();
        at_the_shared_pointer();
        in_interleaved_views();
        if (rank == 0) printf("round %ld\n", round_number), fflush(stdout);
    }
    return pass("consistency");
}
