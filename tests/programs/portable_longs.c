/* Writes and reads longs in `external32` through each kind of view. The file must be as if they were of 32 bits. */
#include "testing.h"

enum { ITEMS = 12, KINDS = 10 };

static MPI_Datatype view_of(int kind, MPI_Datatype old) {
    MPI_Datatype new, part;
    int lengths[] = {2, 1}, places[] = {1, 5}, sizes[] = {4, 7};
    switch (kind) {
    case 0: MPI_Type_dup(old, &new); break;
    case 1: MPI_Type_contiguous(3, old, &new); break;
    case 2: MPI_Type_vector(2, 2, 3, old, &new); break;
    case 3: MPI_Type_create_hvector(2, 2, 24, old, &new); break;
    case 4: MPI_Type_indexed(2, lengths, places, old, &new); break;
    case 5: MPI_Type_create_indexed_block(2, 3, places, old, &new); break;
    case 6: MPI_Type_create_struct(2, lengths, (MPI_Aint[]){4, 32}, (MPI_Datatype[]){old, old}, &new); break;
    case 7: MPI_Type_create_subarray(2, sizes, lengths, places, MPI_ORDER_C, old, &new); break;
    case 8:
        MPI_Type_create_darray(2, 1, 1, sizes + 1, (int[]){MPI_DISTRIBUTE_CYCLIC}, lengths, lengths, MPI_ORDER_C, old, &new);
        break;
    default: part = view_of(2, old), MPI_Type_create_resized(part, 0, 48, &new);
    }
    MPI_Type_commit(&new);
    return new;
}

/* Everything that can be seen of the file goes in `seen`. */
static void use(int kind, MPI_Datatype type, int size, const void *items, MPI_Offset *seen) {
    MPI_File file;
    MPI_Status status;
    MPI_Datatype view = view_of(kind, type);
    long back[2 * ITEMS];
    int count;
    MPI_File_open(MPI_COMM_SELF, "longs", MPI_MODE_CREATE | MPI_MODE_RDWR | MPI_MODE_DELETE_ON_CLOSE, MPI_INFO_NULL, &file);
    MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL);
    MPI_File_set_view(file, 3, type, view, "external32", MPI_INFO_NULL);
    MPI_File_write(file, items, 5, type, MPI_STATUS_IGNORE);
    MPI_File_write_all(file, (char *)items + 5 * size, ITEMS - 5, type, &status);
    MPI_Get_count(&status, type, &count);
    REQUIRE(count == ITEMS - 5, "view %d has written %d", kind, count);
    MPI_File_read_shared(file, back, 2 * ITEMS, type, &status);
    MPI_Get_count(&status, type, &count);
    REQUIRE(count == ITEMS && !memcmp(back, items, ITEMS * size), "view %d has read %d others", kind, count);
    MPI_File_get_position(file, seen), MPI_File_get_position_shared(file, seen + 1), MPI_File_get_size(file, seen + 2);
    MPI_File_get_type_extent(file, view, (MPI_Aint *)seen + 3), MPI_File_get_byte_offset(file, 7, seen + 4);
    MPI_File_set_view(file, 0, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL);
    MPI_File_read(file, seen + 5, seen[2], MPI_BYTE, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
}

int main(int argc, char **argv) {
    start(&argc, &argv, 0, "");
    long longs[ITEMS];
    int ints[ITEMS];
    for (int at = 0; at < ITEMS; at++) longs[at] = ints[at] = 100003 * (at - 4);
    for (int kind = 0; kind < KINDS; kind++) {
        MPI_Offset of_longs[200] = {0}, of_ints[200] = {0};
        use(kind, MPI_LONG, 8, longs, of_longs), use(kind, MPI_INT, 4, ints, of_ints);
        REQUIRE(!memcmp(of_longs, of_ints, sizeof of_ints), "view %d makes another file", kind);
    }
    puts("alike");
    MPI_Finalize();
}
