/* Threads, attributes, info objects, and shared-memory windows. */
#include "check.h"

#include <malloc.h>

#include <pthread.h>

static void *take_a_turn(void *is_main) {
    MPI_Is_thread_main(is_main);
    CHECK(sum_over(WORLD, 1) == size);
    return NULL;
}

static void threads_may_take_turns(void) {
    pthread_t thread;
    int is_main;
    pthread_create(&thread, NULL, take_a_turn, &is_main);
    pthread_join(thread, NULL);
    CHECK(!is_main);
    take_a_turn(&is_main);
    CHECK(is_main);
}

static int copy_next(MPI_Comm comm, int key, void *state, void *value, void *copy, int *keep) {
    (void)comm, (void)key, (void)state;
    *(int **)copy = (int *)value + 1, *keep = 1;
    return MPI_SUCCESS;
}

static int add_up(int object, int key, void *value, void *total) {
    (void)object, (void)key;
    *(int *)total += *(int *)value;
    return MPI_SUCCESS;
}

static int deleted, values[] = {1, 10, 100};

static void attributes(void) {
    int key, *value, found;
    MPI_Comm first, second;
    MPI_Datatype type, duplicate;
    MPI_Comm_get_attr(WORLD, MPI_TAG_UB, &value, &found);
    CHECK(found && *value >= 32767);

    MPI_Comm_create_keyval(copy_next, add_up, &key, &deleted);
    MPI_Comm_dup(WORLD, &first);
    MPI_Comm_get_attr(first, key, &value, &found);
    CHECK(!found);
    MPI_Comm_set_attr(first, key, &values[0]);
    MPI_Comm_set_attr(first, key, &values[1]);
    MPI_Comm_dup(first, &second);
    MPI_Comm_get_attr(second, key, &value, &found);
    CHECK(found && *value == 100 && deleted == 1);
    MPI_Comm_delete_attr(first, key);
    MPI_Comm_set_attr(MPI_COMM_SELF, key, &values[0]);
    MPI_Comm_free_keyval(&key);
    MPI_Comm_free(&second);
    CHECK(deleted == 111 && key == MPI_KEYVAL_INVALID);

    MPI_Type_create_keyval(MPI_TYPE_DUP_FN, add_up, &key, &deleted);
    MPI_Type_contiguous(2, MPI_INT, &type);
    MPI_Type_set_attr(type, key, &values[2]);
    MPI_Type_dup(type, &duplicate);
    MPI_Type_free(&duplicate);
    CHECK(deleted == 211);
}

static void a_freed_key_lasts_as_long_as_its_attributes(void) {
    int key, copy, other, total = 0, *value, found;
    MPI_Comm comm;
    MPI_Comm_dup(WORLD, &comm);
    MPI_Comm_create_keyval(copy_next, add_up, &key, &total);
    MPI_Comm_set_attr(comm, key, &values[1]);
    copy = key;
    MPI_Comm_free_keyval(&key);
    MPI_Comm_create_keyval(MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, &other, NULL);
    MPI_Comm_get_attr(comm, copy, &value, &found);
    CHECK(other != copy && found && *value == 10);
    key = copy;
    MPI_Comm_free_keyval(&key);
    MPI_Comm_delete_attr(comm, copy);
    CHECK(total == 10);
}

static void a_communicator_reports_only_the_hints_that_it_knows(void) {
    MPI_Info hints;
    MPI_Comm comm;
    char text[8];
    int found;
    MPI_Info_create(&hints);
    MPI_Info_set(hints, "tide", "ebb");
    MPI_Info_set(hints, "mpi_assert_no_any_tag", "true");
    MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, hints, &comm);
    MPI_Comm_get_info(comm, &hints);
    MPI_Info_get(hints, "tide", 7, text, &found);
    CHECK(!found);
    MPI_Info_get(hints, "mpi_assert_no_any_tag", 7, text, &found);
    CHECK(found && !strcmp(text, "true"));
}

static void info(void) {
    MPI_Info first, second;
    char text[MPI_MAX_INFO_KEY + 1];
    int count, found, room = 4;
    MPI_Info_create(&first);
    MPI_Info_set(first, "tide", "ebb");
    MPI_Info_set(first, "wind", "west");
    MPI_Info_set(first, "tide", "flood");
    MPI_Info_dup(first, &second);
    MPI_Info_free(&first);
    MPI_Info_get_string(second, "tide", &room, text, &found);
    CHECK(found && room == 6 && !strcmp(text, "flo"));
    MPI_Info_delete(second, "tide");
    MPI_Info_get(second, "tide", 9, text, &found);
    MPI_Info_get_nkeys(second, &count);
    MPI_Info_get_nthkey(second, 0, text);
    CHECK(!found && count == 1 && !strcmp(text, "wind"));
}

/* As models share a table on each node: one rank allocates and fills it, and all read it. */
static void shared_table(void) {
    MPI_Comm node;
    MPI_Win window;
    MPI_Aint bytes, *stated;
    double *own, *table;
    int unit, found;
    MPI_Comm_split_type(WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    CHECK(!is_regrow() || size_of(node) == 1);
    MPI_Win_allocate_shared(rank_in(node) ? 0 : 800, 8, MPI_INFO_NULL, node, &own, &window);
    MPI_Win_shared_query(window, 0, &bytes, &unit, &table);
    MPI_Win_get_attr(window, MPI_WIN_SIZE, &stated, &found);
    CHECK(bytes == 800 && unit == 8 && found && *stated == (rank_in(node) ? 0 : 800));
    MPI_Win_fence(0, window);
    if (rank_in(node) == 0) own[99] = 2.5;
    MPI_Win_fence(0, window);
    CHECK(table[99] == 2.5);
    MPI_Win_free(&window);
}

/* Replay repeats the addresses that `malloc` gives, but not those of Regrow's own heap. */
static void a_window_is_memory_of_the_program(void) {
    MPI_Win window;
    char *memory;
    struct mallinfo2 before = mallinfo2();
    MPI_Win_allocate_shared(50000, 1, MPI_INFO_NULL, MPI_COMM_SELF, &memory, &window);
    CHECK(mallinfo2().uordblks >= before.uordblks + 50000);
    MPI_Win_free(&window);
    CHECK(mallinfo2().uordblks < before.uordblks + 50000);
}

int main(int argc, char **argv) {
    int flag, provided, length;
    char name[MPI_MAX_PROCESSOR_NAME];
    MPI_Initialized(&flag);
    CHECK(!flag);
    MPI_Init_thread(&argc, &argv, MPI_THREAD_MULTIPLE, &provided);
    rank = rank_in(WORLD), size = size_of(WORLD);
    CHECK(provided == MPI_THREAD_MULTIPLE);
    double began = MPI_Wtime();
    MPI_Get_processor_name(name, &length);
    CHECK(length > 0 && length == (int)strlen(name));
    threads_may_take_turns();
    attributes();
    a_freed_key_lasts_as_long_as_its_attributes();
    a_communicator_reports_only_the_hints_that_it_knows();
    info();
    shared_table();
    if (is_regrow()) a_window_is_memory_of_the_program();
    CHECK(MPI_Wtime() >= began);
    pass("environment");
    MPI_Finalized(&flag);
    /* Finalizing deletes the attributes of MPI_COMM_SELF. */
    return flag && deleted == 212 ? 0 : 1;
}
